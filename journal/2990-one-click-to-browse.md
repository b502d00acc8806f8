# 2990: One click to browse

The page told people to paste a command with four flags into a terminal. A model that used it as a newcomer could not select that command in Persian, lost it for the whole of each outage, and had nothing for Firefox or Chrome.
The command also kept a history of blocked sites in the home directory, and sent the browser to port 1080, where other proxies listen too.

## When the proxy's port is someone else's

A browser cannot tell our proxy from another program that takes its port after we have ended. Another proxy would send its traffic out in the clear.

| option | why, or why not |
|---|---|
| An HTTPS proxy with a pinned key | Not built. Chromium pins only by `--ignore-certificate-errors-spki-list`, which excuses that key for every site. From memory of its source, it does so anywhere in a chain, unsigned, so whoever had seen our certificate could pose as any site |
| A password | It proves the browser to the proxy, which is the wrong way round |
| A Unix socket | Only Firefox has that |
| `--remote-debugging-pipe`, whose end closes Chromium | Not built: only Chromium has it, and it marks the browser as automated |
| Linux's signal at a parent's death | macOS lacks it, and a snap's privileged starter clears it |
| **A port for each window, held until the browser is dead** | Chosen |

On Unix the listening socket is inherited by the browser, and by a short shell script that waits for our end of a pipe to close. That then ends the browser's process group and erases the profile. Either copy keeps the port, and a test removes each in turn.
On Windows the browser is born suspended, into a job that ends with our process. The port closes at the same moment, so there the guarantee is only that the browser goes too.

The price is that disconnecting or updating closes the browser.

## Not trusting the settings

A policy overrides Chromium's flags and Firefox's preferences, and three of the four systems could not be tried. So the first page is a test, which sends nothing out of the machine whether it passes or fails.
It is at a loopback port, and the proxy leads that address to a second port. A request at the first has gone around the proxy. Its script sets up a call to nobody, and any address that is offered fails it too.
With a real policy of "no proxy" in each browser, both were closed and the page said why. The test does not cover names: a policy or version that drops only the rule for those would pass.

## What each setting stops

One was removed at a time, with the start page left out, while the border noted every packet. The prying page is in `e2e/browse_linux_test.go`. One run each.

| without | the line showed | the site read |
|---|---|---|
| nothing, in either browser | nothing | nothing |
| Chromium's rule for names | five names of the site's choosing, at the provider's resolver | nothing |
| its policy for calls | UDP to the site, over IPv4 and IPv6 | the machine's address |
| its disabled features | SSDP, multicast DNS and IGMP | nothing |
| only `WebRtcHideLocalIpsWithMdns` among those | IGMP | nothing |
| `--disable-quic`, or `<-loopback>` | nothing. They stay as second locks, and the start page needs the latter | nothing |
| Firefox's ban on calls | IGMP | hidden `.local` addresses |
| its ban on DNS, or on HTTP/3 and WebTransport | nothing; second locks | nothing |
| all but its SOCKS proxy | IGMP, and a lookup of Mozilla's settings server | hidden `.local` addresses |
| all but an HTTP proxy | TCP and UDP to every address tried, and 16 names | the machine's address |

Debian's script for Chromium switches off the search for televisions, which Chrome does not. So the test runs the program behind the script.

In 100 idle seconds Firefox made 150 attempts to reach its settings server through the proxy, and Chromium 7 to Google. No size could be measured with no internet, but a new profile would fetch it all at each click, perhaps over the lifeline.
With that server's address replaced, Firefox made none in 30 s, counted from 7 s after its start. The lists of revoked certificates come from there too, so OCSP is switched on.

## A new profile each time

A kept profile would keep logins. It would also keep a history for whoever takes the computer, extensions that can change the proxy, and a lock by which a second start is handed to an old browser with a dead port. A new one costs little:

| seconds from the start to a site's script, on three cores | Chromium 156 | Firefox 153 |
|---|---|---|
| the browser alone, a kept profile (3 runs) | 0.36 to 0.41 | 1.57 to 1.75 |
| the browser alone, a new profile (3 runs) | 0.42 to 0.48 | 1.82 to 1.89 |
| from the click, by a relay, mostly beside other tests (3 runs; 4) | 0.63 to 0.81 | 2.6 to 4.3 |

The figures with busy cores are in [performance.md](../docs/performance.md#each-interface). What is left is the browser's own start, so nothing was tuned.

## Wrong guesses

- The first control for Firefox only put calls back, and the watch saw no UDP. Behind a SOCKS proxy this Firefox gathers only TCP candidates. The control now leaves it an HTTP proxy, as a person might.
- In the first run both browsers closed a moment after they started. A closure had replaced the only reference to the shell's pipe, so, by reading, the collector closed it.
- The page was thought to need no script. See [2991](2991-a-page-that-follows.md).

## What was only imitated

Snaps, flatpaks, macOS and Windows are found in made-up trees of files. The Windows job ran once by hand under Wine 8.0, with a stand-in for Edge that starts a child and exits: the child reached the start page, and ended both at `Close` and when its parent was killed.
Chrome and Edge have never run. Chromium and Firefox also ran once by hand as an ordinary user, through Debian's commands and with their sandboxes.
