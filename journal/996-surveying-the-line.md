# 996: Surveying the line before paying

**Problem.** A client learned that its line was strict only by paying for relay after relay, and each move marked a sound one. Even then it could not ask for a port.

**What can a client try, before it has a relay?**

| option | why not |
|---|---|
| Nothing: everyone asks for `tls` at 443 | Those relays may be only an eighth, and the rest would stand idle |
| Nodes, or a test server | They are public, so they are blocked, and dialling one names the user |
| A second relay for the same voucher | It breaks P5 |
| **The front that it has just used** | Chosen. That has the client's address already |

Only an answer counts, so every doubt ends as "strict". That mistake costs some choice, and the other a voucher. One bit is enough, since the council falls back from `tls` at 443 to `tls` anywhere.
The survey begins with the puzzle, or with the first question about a silent relay, and takes two round trips on an open line.

**At the council.** Avoiding a carrier is a wish, which gives way when a rung is short of credit. For a strict line that would waste the voucher, so it is treated as a lack of IPv6 is, while the relays are common and any is left.
Later wishes are judged against all relays, or two in a row could single out a sixty-fourth.

**Does a censor gain by claiming it?** `scenarios/model/carriers/claimed-strict.toml`, for ten days, with the censor awake from the start and `identities_per_day = 100`. One seed.

| relays on `tls` | people on strict lines | Sybils claim it | known: peak | mean | asks stranded | asks with several vouchers | sound relays retired |
|---|---|---|---|---|---|---|---|
| 67% | 40% | no | 11.48% | 7.89% | 4.76% | 1,240 | 0 |
| | | yes | 11.48% | 7.61% | 4.58% | 2,400 | 0 |
| 14% | 10% | no | 11.48% | 7.94% | 3.29% | 672 | 0 |
| | | yes | 11.48% | 7.94% | 3.70% | 666 | 0 |

It learns no more relays, since the rungs' credit bounds that. It does choose on whom the harm falls: all that it learns are then relays that strict lines need.

**What remains.** The survey's connections are odd, and a border that looks for them learns who uses Hopscotch. A border that spares fronts, or forges an answer, makes a strict line seem open.
A front that drops port 8443 makes all lines seem strict. A strict line's home can still get a successor on another carrier, when its own has none in reserve. No metric shows the mix of carriers.
