# What the request layer could lose, and what it could not

**Result.** Four mechanisms went. Two more were removed, measured and put back.

| gone | why it could |
|---|---|
| withdrawing a request, from the client's hang-up through the gateway to the member | the rule for paying no longer rests on it |
| follow-ups, which ranked a connection's next batches ahead | an ask is one request, and a second round goes through another gateway. Not measured under overload |
| tracking whether gateways are failing, for a link's unlisted gateway | the client asks the council once, whose replies name the newest roster. A council that is down now also leads it to the unlisted gateway |
| a second lock for `hopscotch status` | the directory's lock says the same |

**Put back.** The crowd's p99, with the three builds run side by side on a busy machine. `slow-line` has 1,200 asks. The worst line has round trips of 2 to 3 s, 6% loss and 64 kbit/s.

| | lines saved | `slow-line`, two runs | its lookups | worst line; violations of recovery | `brief/rush` |
|---|---|---|---|---|---|
| as kept (e6d4772) | | 18.4, 18.4 s | 8.0, 7.9 s | 44 s; 3 | 1.91 s |
| headers and rows not saved (d3cc7a8) | about 80 | 19.3, 20.2 s | 10.7, 10.5 s | 68 s; 13 | 1.83 s |
| and no cork (c32e326) | 95 more | 21.0, 21.2 s | 12.7, 11.1 s | not run | not run |

Either takes `slow-line` to its 20 s or past them, and the first puts two more round trips into each lookup, out of P1's 30 s. The worst line is noisy:
the old client had 8 violations on it, and 7 with this layer.

**Read, and left.** Not tried:
- Guessing the epoch from a gateway's word (about 40 lines). It is how a phone with a wrong clock and no relay connects while the council is down.
- Posting through the tunnel (25), and padding (82). They are for people's safety, and no figure of speed can judge them.
- One file of configuration for servers. All their flags and help are 163 lines, and the demo, the tests and `deploy/` pass those flags.
- One staggered race for the directory's fetch, the relay's attachment and `AskAll`. They differ in what they do with losers, and it would save about 45.
