# 1347: Documents that disagree

An independent model's list of the promises found 14 places where two documents, or a document and `--help`, said different things.

**Cause.** A fact was written in two places, and only one was kept up.

| fact | mended in |
|---|---|
| A home request carries revision 3 | protocol.md |
| Catching up can take 22 minutes | limit 100 |
| A witness that is down holds up nothing only if there are three | CHANGELOG.md |
| Old ledgers need `hopscotch-replay` | operating.md |
| Revision 1's data needs further steps | CHANGELOG.md |
| Lost data costs a private link on Windows alone | `share --help` |
| Without BBR a relay may try `udp` first | `relay --help`, operating.md |
| `--max-clients` counts connections, of which there are 3,840 at most | `relay --help`, volunteering.md |
| A relay that hides its lack of room is left after 30 s | CHANGELOG.md |
| A second directory after a restore falls under limits 90 and 109 | promises.md, operating.md |
| The halt after a lost disk is open bug 464 | operating.md |
| The bugs against P1 | nowhere: 470 has been fixed |
| One server does not hide its portal | promises.md |
| A drain waits for open connections, and a restart ends them | promise-list.md, package `client` |

No program's behaviour changed, and no test compares such sentences.
