# 3160: Trying to break the household and the browser

The features of journals [2990](../2990-one-click-to-browse.md), [2991](../2991-a-page-that-follows.md) and [3020](../3020-a-household-by-wireguard.md) to [3022](../3022-one-share-for-each-device.md) were read promise by promise, and tried on a running network in namespaces, with `wg-quick`, Chromium 156 and Firefox 153.

## What broke

Each has a test. Unless the row says otherwise, the figures are from one run on three busy cores.

| what | cause | fix |
|---|---|---|
| **One packet from a device crashed the client.** So would one from a guest with raw sockets under `--tun` | gVisor gives the handler for new connections a SYN before it checks the header's length, and we read its options | The length is checked first |
| **Removing a device, or stopping, could hang,** with the removal unsaved and the page frozen. It showed in the second round of closing a stack under SYNs, and lasted over the test's minute | A connection whose stream had just opened began its handshake after the stack had aborted all others. gVisor gives no handle on that, and tries for two minutes | `Close` aborts whatever is registered until its tasks have ended |
| **A crashed tab left the visit on the disk,** in the ordinary Chromium's `Crash Reports/pending`. Ten dumps named the site. A Chrome that may send reports would presumably upload them past the proxy | The reporter heeds neither `--user-data-dir` nor `--disable-breakpad` | `BREAKPAD_DUMP_LOCATION` puts them in the profile. Tried only on Linux |
| **A site started the mail program from Firefox,** from a background tab, with no click or question | `mailto:` is exempt from the question | It is off. Chromium needed a click, and no flag was found that stops it, so the guide says so |
| **A scan from the internet could find users** who share their proxy. Its demand for the password had a sentence of our own | `0.0.0.0` includes IPv6 in Go, where no NAT is in the way | Public addresses get no byte, but for the same /64. The sentence is gone. A provider that scans from a private address still sees a proxy |
| **A stranger on the home network stopped every phone** with 30,000 packets of 32 bytes a second: 30 MB did not arrive until the flood ended. It now takes 1.0 s, as with no flood, and 1.6 s at 60,000 | The gate counted packets that WireGuard drops, and waited 5 ms for each 128 | Handshakes are checked first, and a packet whose buffer WireGuard has not kept leaves the gate |
| **A double click on "Remove" removed two devices,** since the next slides under the pointer | Only a second press of the same button was dropped | The second click of a pair presses nothing |
| **"New code" cut a phone off and showed nothing,** with the card a screen or more above | Only errors were scrolled to | So is the first box that a press adds |
| A name of only a Hangul filler was blank. Names were scrambled on a page of the other direction. gVisor wrote to the terminal about a device's packets | | Mended; only the first has a test |

## Still open: bug 3160

A device with a key can hold the gate as the stranger did, by packets that WireGuard keeps and then drops. So can someone who reads a session's number from the wifi. The rate, 128 in 5 ms, is from the code and the stranger's flood. Either could also jam the wifi.

| option | why not |
|---|---|
| A shorter wait | A router whose decryption falls behind would be taken to have dropped its queue, at 64 KiB a packet |
| Drop the packets of a session that has lost many | One stall of 5 ms would look the same, and black out an honest upload |
| Have wireguard-go say what it drops | Right, but it needs a fork |

None was built.

## A wrong idea

A device can call the home's own public addresses, through the portal. Refusing those looked like the fix. But a page on the phone could then confirm a guess at the address, by whether its call crosses the line. So they stay like any other, and the guide no longer promises more.

## What held

- After the two fixes, 3.5 million crafted packets caused no panic and no hang: odd options, sizes of segment from 0, false acknowledgements, ICMP errors, fragments, extension headers, and 19 targets such as multicast, mapped and the device's own. None made the stack send to another address, or exceed the MTU. The heap peaked at 45 MiB, and at 22 MiB under 600,000 fragments.
- With ten uploads and ten downloads under way, a phone was removed, removed during a block, renewed after a pause of the client, and the client was stopped. Each took under 0.1 s. No byte was altered, all 40 sites saw a reset, and nothing ended cleanly. **Half of the phone's downloads missed their reset,** and timed out.
- Removal under a flood of SYNs took 0.1 to 0.2 s, four times, beside another phone's download. It survived a kill.
- Twenty `add`s at once made 16 devices. A list that was cut at any of 54 places was called damaged. Of 39 variants of it, none crashed or changed an endpoint.
- Markup, format verbs and escape codes in names were shown as text or dropped.
- The profile's folder is private. `news:`, `ftp:` and, in Chromium, `snews:`, `nntp:` and `smb:` started no program unasked. The line showed nothing throughout.
- By reading only: groups borrow from the same shared limit as before. The firewall's new rule admits nothing to an unmarked socket, such as the one for diverted DNS.

Chromium binds a UDP port for each call that a page sets up, though it sends nothing from it. The start page's secret is in the browser's arguments, so another user of the machine can have the window closed.

## The tests that had been changed

Those of `proxy`, `device`, `mux`, `statuspage`, `panel` and `phrase` were compared with 3f07f41a's, as were e2e's for the panel and the device. None is looser. The markup test allows the one script, and now has sections too. A click is no longer repeated. The guide's browser command is still run.

## Not tried

Real phones, Chrome, Edge, Windows and macOS. Reordering on the wifi, since the kernel had no `netem`. A browser or a prying neighbour as another user. Policies that force a proxy. The translations were looked at in screenshots by a model.
