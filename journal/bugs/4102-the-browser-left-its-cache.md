# 4102: The browser left its cache

**Found by** two models that searched the whole home folder after using the protected browser. Also 4305.

**How it showed.** Each window left `~/.cache/hopscotch/client/browser-profiles/NUMBER`, with the pages in it if a policy forbade guests. A folder stayed in `/tmp`, and a download that had not been accepted stayed hidden in `~/Downloads`.

**Cause.** Only the profile was erased, and the test's client was not in the usual folder.

**Fix.** On Linux the four XDG folders are in the profile, and the window has a temporary folder of its own. The person's settings for downloads, fonts and typing are linked in. Hidden downloads, and the cache's place on macOS, are erased with the profile, also by the shell that outlives a kill. Whatever earlier windows left is erased at the next connection.
With those folders moved, Chromium left nothing in an empty home, and Firefox an empty `Downloads`. Where `~/.mozilla` exists, Firefox also makes two empty folders there, as it does in ordinary use.

| tried or considered | why not |
|---|---|
| Move `HOME` too | A download that was saved to "Home" in the dialog would be erased |
| Temporary files inside the profile | Chromium's socket would pass the 108 bytes that a path may have |

The window's `PATH` also has an `xdg-email` that does nothing, which is what Chromium starts at a click (part of 4383).

**Cost.** Caches of fonts and shaders are made again for each window. A hidden download of the person's ordinary Chromium is erased too, if its dialog is open just as a protected window closes. macOS was only imitated.

**Tests.** `TestAWindowLeavesNothingOutsideItsProfile`, `TestTheCachesThatEarlierWindowsLeftAreErased`.
