# A first reading

**Result.** A reader who had not seen the code found five steps from the README, each in three or four files, with one wrong turn. Of the 67 packages that ship, 63 could be explained from their
first comments, and four only in part. A close reading of about 5,000 lines of the client and 1,600 of the servers found one bug, which is mended. The rest was wording.

**Limits of the test.** There was one reader, who chose the steps after seeing the architecture page. The five searches overlapped and took 16 s together, which is no guide to a person's time, so files are counted.
The sentences below were written down after the code had been read. Those marked * were checked against the code, and the rest only against the package's declarations and other comments. Nobody has read the new wording cold.

## Five steps

Each began with the README and docs/architecture.md, which count as two files.

| step | found in | files | |
|---|---|---|---|
| how a portal keeps clients off private addresses | `portal/exit.go` | 3 | linked |
| which home a voucher gets | `seating/rung.go` | 4 | wrong turn: the link led to `identity.go`, and it took a search for `place` |
| how a volunteer's cap is kept | `relay/caps.go` | 3 | not linked: guessed from a listing |
| what the puzzle is | `proto/puzzle/puzzle.go` | 3 | likewise |
| what a client keeps on disk | `wallet/wallet.go` | 3 | likewise |

The architecture page now links the last four.

## The bug

A client counted parts of its home's key against the threshold in its own roster. If the council had grown since, as from 4 to 7, three parts settled the request but made no key. `RequestHome` then returned neither an identity nor an error.
By the code, its callers would have replaced the wallet's identity with nil, dropped the voucher after a move, and panicked. It now asks for a retry, after fetching the new roster. `TestACouncilThatHasGrownGivesARetry` failed before. It was not tried on a live network.

## Suspected, and not tested

- A query's second and third rounds make another gateway the first choice, and a failed query sends the first to the back. So while the council is down, a client with no relay shows its address to gateway after gateway, although its two guards work.
- The exit policy allows any public address. Some clouds serve a machine's own configuration from one (Azure's 168.63.129.16), and there is no flag to deny an address.
- The previous home's relay is dialled for a day, but its address stays in the wallet until the next move.

## Stumbles

| kind | examples | done |
|---|---|---|
| riddles | "times work out only when bytes stop arriving"; "unless those that remain are rare at half of the operators"; "keep it shut for nothing"; "the second, in case..." | reworded, as were others from a reading of the remaining comments |
| not in the glossary | link, line, frozen, spare, lookup, check-in, effort, stamp, contact, first flight, shape, wide prefix, silent portal, ledger, share, part, header, sealed request, batch, hint, network time | added |
| one word for two things | stranded (a person; a relay with no uplink), newcomer (a client; a connection; a member), gateway (also a router), search and sub-puzzle | one meaning kept |
| | link (also between servers), origin (also of a connection), complaint (also in a ceremony), stream, part, route | left: each is plain within its package |
| left by renames | "the URL that clients request to", "its whole description", "signature Scheme", `Greet`, `Useful`, `errOtherAudience` | mended |
| initials of old words | `t` for a member report (tick), `b` for a status (briefing), `r` for a shard (row), `d` for a pending write (draft), `n` for an engine (node) | renamed |
| unnamed conditions | mostly `a \|\| b && c` | about a dozen named or bracketed; plain lists of checks left |

## The packages

**Bold** marks the four that their first comments did not fully explain; those comments are rewritten.

| package | what it is for | what it trusts |
|---|---|---|
| wire | one canonical encoding | no input |
| timebound | bounds on the true time | elapsed time, and the servers that its caller picks |
| bls | checks and combines threshold signatures | its caller, for the key |
| blssign | signs with a share | its caller, to keep it |
| puzzle* | the proof of work | no solution |
| record | keys and signed records | the first roster |
| ladder* | when to solve a harder puzzle | its caller |
| reach* | which carriers have failed, and how long to wait to move | its caller |
| keyspace | which shard has a home | the council |
| placement | which nodes have a shard | the council |
| message | clients' and relays' requests, and their encryption | no input |
| control | servers' requests | no input |
| recipient | opens sealed requests | nobody |
| lookup | picks replicas and merges their replies | a majority of them |
| carrier | what the disguises share | not the network |
| **stream** | a Noise handshake over TCP; "boxes" were not explained | nobody |
| tcp | a port that never answers a scanner | the listener's key |
| udp | QUIC inside random-looking datagrams | the listener's key |
| web | a relay behind a real site | the site, for a client's address |
| bbr | congestion control for lossy lines | acknowledgements, within a bound |
| browser | Chromium's ClientHello | its caller's configuration |
| kinds | numbers the carriers | no unknown number |
| host | sockets, clocks and files, replaceable in tests | the system, except for the date |
| **line** | measures the user's connection; the sentence on `Progress` did not parse | no peer |
| metrics | rounded counts and scrubbed logs | its callers' labels |
| tunnel* | streams from client to portal | the portal, and not the relay |
| resumable* | a byte stream that outlives connections | its caller's encryption |
| tunnelserver | the portal's end of that | nobody |
| uplink | a relay's connection to its portal | the key that the other end proves |
| uplinkserver | the portal's end of that | no relay |
| gatewayhttp | HTTPS to a gateway, through a CDN | both, with the caller's address only |
| client | the public API | its store and its link |
| connect* | carries out the machine's decisions | its disk, and discover |
| machine* | when to dial, complain and move | its caller's checks |
| discover* | asks the council and nodes, through gateways | the first roster |
| wallet* | a client's saved state | the disk |
| progress | status in words | the client's directory |
| socks | the local proxy | whoever reaches it |
| pt | talks to Tor | Tor |
| quota | fair shares, by evicting the largest holder | owners' names being costly |
| admission | sheds requests when processors are busy | the same |
| relay | the volunteer's role | its link, and the council |
| portmap | opens a router's port | not even the router |
| relaysite | lines for a web server's configuration | its caller |
| **seating** | who may learn which relay; rules 3 to 6, 10 and 11 used terms that were defined nowhere | its caller's checks, and a portal on its own relays |
| council | one member | a threshold of members |
| state | what members agree on | no single member |
| ledger | consensus, safe with an old disk | over two thirds of members |
| sharedkey | makes and hands on threshold keys | the same |
| gateway | forwards sealed requests | the council |
| node | stores registrations | the council |
| replica | a node's logic | signatures, and not its disk |
| portal | ends tunnels, and watches relays | its own checks, and a threshold of members |
| liveness | finds dead relays by comparing them with live ones | its caller, and most relays |
| enrolment | stand-ins for a relay's address | the portal's and operator's keys |
| rpc | requests between servers | only their encryption |
| forward | delivers a batch | only listed addresses |
| directory | caches what the council publishes | the council |
| listener | keeps junk connections from crowding out real ones | its caller, to say which are real |
| **puzzlecheck** | checks solutions under a flood; rule 1 needed package puzzle's words | no solution |
| founding | drafts rosters | nobody |
| socksudp | UDP through a proxy | the proxy, to forward |
| cli | flags, keys and logs | the machine |
| user | users' commands | (not stated: only wiring) |
| demo | a network on one machine | the machine |
| hopscotch | the users' program | (not stated) |
| hopscotchd | the operators' program | (not stated) |
