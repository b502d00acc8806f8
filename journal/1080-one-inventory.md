# 1080: One inventory founds a network

**The problem.** Counted from the guide, founding took about 100 commands and 24 copied files. A network founded so had one front for each gateway and no zone, because those were later, optional steps.

| option | why not |
|---|---|
| One machine makes every key, and hands out bundles | It would have held the whole council's keys |
| A tool that reaches every machine by SSH | Independent parties must not give one another root |
| Servers exchange keys over the network as they start | It trusts whoever answers at an address, and needs a protocol for use once |
| An inventory, with descriptors and a network file beside it | Three kinds of file still go round |
| **Public keys are added to the inventory, and every machine derives the network from it** | chosen |

Only the last was built. A server takes `prepare` and `join`, and a node only `join`. A party also runs `check`, and one runs `links`. With the install that is five different commands.
The example's 17 servers take 31 runs in all, besides installing. What goes round is the inventory, the lines for it, and `operator.key` among one party's portals. A CDN, a certificate and a delegation are still set up by hand.

- **The name must be the same everywhere.** So genesis is a date in the file, and servers are sorted. The six hours without probation count from the opening, so an old date costs nothing.
- **Safeguards are errors.** A warning would give the old result. Each is waived by name.
- **A portal's ingress and egress are refused in the file,** which nodes' and gateways' operators read.
- **Root writes only configuration.** It runs `keygen` and `fronts` as the service's user, so their logic exists once.
- **A missing `operator.key` is an error.** Making one silently gave a portal with no siblings and no volunteers.

Of 28 variants of one inventory, as editors save it or people mistype it, none was misread. Six were refused. Two of those are now taken: bare carriage returns, and no-break spaces.

**`approve`** showed a member's consensus address and keys only through its fingerprint, and called a reordering of gateways "nothing", though the order decides which a link names. It now prints each party's own JSON fields, so a new field shows without new code.

**Releases** are signed with `ssh-keygen -Y`. Minisign would need installing first, by a download that is itself unchecked. The project has no key yet, so the guide takes one from whoever publishes.

Not tested: systemd itself. A script stands in for `systemctl`, and runs the unit's command as the unit's user.
