# Following the guides as a new operator, user and volunteer

**Result.** Each step of the README and the guides worked, with the shipped puzzles, in network namespaces on one machine. Two faults mattered, and are mended: **revoking a private link as root revoked nothing,** and **a friend's
hard puzzle could keep a blocked inviter offline for hours.**

**What was run.** `standalone`, also without its own relay; a volunteer's relay; a user; an invitation, used twice; a private relay, through a crash, a new address and a revocation; curl through SOCKS5 and HTTP;
Chromium through HTTP, with and without `--direct`; `status`; and both pages. A user on a friend's relay whose route to the server was cut still got online after dormancy, and after a restart.

| fault | shown | mended |
|---|---|---|
| `share --revoke` replaced the key's file. Run as root, as the guide's commands are, that left a file which the service's user could not read. It printed a new link, and the relay went on serving the old one | The revoked friend still fetched a page | The key is overwritten in place, so the file keeps its owner |
| A client solves one puzzle at a time. An inviter with no spare who was blocked during `invite --effort 256` had to finish that first: about two hours on a phone | 5,632 hashes in a test, where about 32 would do | That puzzle ends when the user needs another. The friend's then begins again from nothing |
| Ctrl-C did not end that puzzle either, and the next spare would have resumed it | The client stayed busy, and finished it | It ends, and an unfinished puzzle is resumed only for its own effort |
| `invite --effort 3` took three times as long, and bought what 1 does | | Only 1, 16, 64 and 256 are taken |

Writing in place is not atomic, as a rename is. The key is 65 bytes in one sector, and a damaged one stops the relay from starting. Giving a new file the old one's owner would need code for each system, and was not tried.
Nor was stopping a relay that cannot read its key: one that is short of file descriptors cannot either.

| it said | but |
|---|---|
| "the portal's puzzle, which a relay does only once" | It solved three: at first, at a new address and after a revocation |
| "Next try in 1 s", of a private relay | That try had just begun |
| "Ask your friend for another, or let Hopscotch solve a puzzle" | The warning stays after it has solved one, and connected |
| "not a Hopscotch link" | It was a volunteer's, given to `connect` |
| "read unix @->…: use of closed network connection" | The user had pressed Ctrl-C |
| "SOCKS5 proxy on" | It speaks HTTP too |
| "To save it as a picture, use --png" | Running `invite` again gives away another voucher |

Neither the help nor the guides said that `standalone` refuses private relays until it is told otherwise, or how a client leaves a private relay.

**Left as it is.**

- An invitation's puzzle may use up the day's whole cap, and leave none for a block. The help says so. `invite` shows no progress meanwhile.
- A client that has a working home keeps an invitation as a spare, and does not say so. If someone else has used it, that comes out only at the next block. This is from reading.
- `status` rounds a relay's traffic up, so it says 1 MB where the page says 18 KB.
