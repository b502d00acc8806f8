# 4102: The browser left its cache

**Found by** two models that searched the whole home folder after using the protected browser. Also 4305.

**How it showed.** Each window left `~/.cache/hopscotch/client/browser-profiles/NUMBER`, with the pages in it if a policy forbade guests. A folder stayed in `/tmp`, and a download that had not been accepted stayed hidden in `~/Downloads`.

**Cause.** Only the profile was erased, and the test's client was not in the usual folder.

**Fix.** On Linux the four XDG folders are in the profile, and the window has a temporary folder of its own. The person's settings for downloads, fonts and typing are linked in. The cache's place on macOS is erased with the profile, also by the shell that outlives a kill. Whatever earlier windows left is erased at the next connection.
With those folders moved, Chromium left nothing in an empty home, and Firefox an empty `Downloads`. Where `~/.mozilla` exists, Firefox also makes two empty folders there, as it does in ordinary use.

| tried or considered | why not |
|---|---|
| Move `HOME` too | A download that was saved to "Home" in the dialog would be erased |
| Temporary files inside the profile | Chromium's socket would pass the 108 bytes that a path may have |

The window's `PATH` also has an `xdg-email` that does nothing, which is what Chromium starts at a click (part of 4383).

**Hidden downloads.** At first all were erased with the window, and a model that tried it lost one of its ordinary Chromium's (5013). Nothing tells whose one is: the browser does not keep it open, and removes it at none of SIGTERM, SIGINT and SIGHUP. A download folder of the window's own would lose files, or mark them. So they are erased once no such browser runs, or once they are a day old, and one can stay that long.

**Cost.** Caches of fonts and shaders are made again for each window. macOS was only imitated.

**Tests.** `TestAWindowLeavesNothingOutsideItsProfile`, `TestTheCachesThatEarlierWindowsLeftAreErased`, `TestADownloadThatAnotherBrowserMayBeAskingAboutIsSpared`.
