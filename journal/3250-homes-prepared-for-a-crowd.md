# 3250: Homes prepared for a crowd, and scouts once more

**Result.** Second rounds are **not** rare: the aim was under 0.5% of those cut off, and they stay at 6 to 10% of `surge`. Scouts could remove most of the movers' share, but show more relays and slow everyone, so they were reverted.
What was kept is smaller. A crowd's homes are now seated, and their relays registered, during the 5 s that it gives the fault. Nobody is placed differently. That gains up to a second in simulation, but **no gain has been shown on real processes.**

**Problem.** `surge` blocks 8% of all relays blindly. So 4 to 7% of those cut off move to a blocked relay, and take 14.8 s at the median even when nothing is full ([2962](2962-all-of-surge.md)). The target is 99% in 15 s.

**Roofline.** A third of those cut off lose their relay to death, and 8% of the successors are blocked. That is **2.7% of all, whatever is done for movers.**

- Only the home's own people may try its successor. To try 3,000 successors on movers first would show each to someone, where the whole crowd is now shown 320 relays.
- A second successor, if nobody comes through the first, would reward a censor who blocks at once with up to four relays for each death.

So 99% in 15 s needs two rounds to fit in 15 s. Their floor is 12 s ([2841](2841-what-a-round-costs.md)).

## The simulation

It is in "Try every home of a crowd on four people, and hold the rest for 2 s at most", which was reverted. It plays the whole of `surge`'s wave against the real seating, in steps of 100 ms.
Unlike [2680](2680-second-rounds.md)'s, its ledger has a top speed, and a relay takes time to register. The three paces are guesses that roughly follow our runs, and "full" is still quicker than 2962. It has no Sybils, and its portals report truly. Its calm two rounds take 16 s, which is a second longer than real ones.

| pace | people decide over | moves a second | a move; registering; the first byte |
|---|---|---|---|
| calm | 0.3 s | 28,000 | 0.6; 0.8; 0.8 s |
| busy | 3 s | 24,000 | 1.0; 1.2; 1.2 s |
| full | 7 s | 20,000 | 1.8; 1.5; 1.5 s |

Each row adds to the one above. Ranges are over three seeds, which differ mostly in how many of 320 relays happen to be blocked.

| pace | design | a relay within 15 s | p50; p99 | moved to a blocked relay | relays shown to movers |
|---|---|---|---|---|---|
| calm | before | 93.0 to 94.6% | 8.4; 17.4 | 5.1 to 7.4% | 325 to 329 |
| | **prepared homes** | 93.1 to 94.5% | 8.4; 16.6 | 5.2 to 7.2% | 325 to 333 |
| | four scouts in each, and proven homes first | 96.4 to 96.7% | 8.4; 15.5 | 3.1 to 3.6% | 598 to 601 |
| | a hold of 2 s at most | 98.5 to 98.7% | 9.8; 15.4 | 0.2% | 576 |
| | no more homes than the rung has credit for | 97.5 to 98.2% | 9.9; 15.5 | 0.5 to 1.1% | 363 to 400 |
| busy | before | 90.7 to 94.1% | 9.9; 19.2 | 3.3 to 6.6% | 313 to 316 |
| | **prepared homes** | 90.3 to 92.0% | 9.6; 18.2 | 5.2 to 7.2% | 313 to 316 |
| | scouts | 92.8 to 93.4% | 9.7; 17.4 | 3.8 to 4.6% | 310 to 327 |
| | a hold | 96.9 to 97.1% | 11.3; 17.0 | 0.3 to 0.4% | 310 to 327 |
| | within credit | 96.1 to 96.7% | 11.3; 17.2 | 0.6 to 1.3% | 327 to 389 |
| full | before | 68.7 to 71.9% | 11.9; 24.4 | 3.8 to 7.3% | 313 to 316 |
| | **prepared homes** | 77.5 to 80.1% | 11.9; 23.1 | 5.0 to 6.8% | 313 to 316 |
| | scouts | 80.1 to 81.3% | 11.9; 20.1 | 2.8 to 3.5% | 312 to 328 |
| | a hold | 78.4 to 80.5% | 13.2; 20.2 | 1.3 to 1.6% | 312 to 329 |
| | within credit | 72.6 to 76.9% | 13.2; 20.2 | 1.2 to 1.7% | 311 to 342 |

## Why scouts lost

We expected a hold to lose wherever the ledger is the bottleneck. It does not: it gains about four points over prepared homes alone unless the servers are full, and saves one person in twenty a voucher. But:

1. **No row reaches 99%,** since the successors remain.
2. **The rows that ignore credit break rule 3.** They show over 500 relays to 2,300 vouchers, on the strength of questions, which are free. A fault of 4 s at the border would produce those questions.
3. **Within credit, the calm crowd is shown 10 to 20% more relays,** and a censor who rides in it gains that. Homes must be tried before it is known how many people each will take.
4. **Every large wave waits 1.4 s longer,** blind or not. A calm crowd decides within 0.1 to 0.3 s, so it has passed before any scout can fail. To hold only once one has failed would protect nobody.
5. **The border's owner chooses which scouts come through.** It could pass only the relays that it knows for 2 s, and fill those first. This is reasoned, and was not run.

Without the hold, scouts gain one to three points, and share the faults 2, 3 and 5. So the censor's model was not run for any of them.

**Also dropped on paper.**

- **Free seats in old homes that still work.** They are a few in each of thousands of homes, so nearly every Sybil's voucher would find another relay.
- **Seating everyone at once, but withholding the home's key** until a scout is through. The ledger would not idle. But an identity's home could then change, which every answer assumes that it cannot. And a Sybil that landed twice in one home would get a second draw.

## Prepared homes

Four fifths of the country's movers go to homes that are opened in the wave, and wait for a grant and a registration: 0.3 to 0.6 s in a twentieth of it, and longer beside 3,000 successors. [2841](2841-what-a-round-costs.md#what-stands-in-the-way) named that.

Each member counts the people who have lately asked about a relay that serves, and reports the count when it changes. When the count that an honest member vouches for rises, the ledger prepares homes for the rise: eight times a rung's width at most, for a minute.
A prepared home has a relay in a seat, and nobody can join it. It takes the place of a new home when the rung opens one.

| choice | why |
|---|---|
| Only on demand | Homes that always stood ready would fill up with relays that never leave, as a censor's do not |
| The relay still counts as in reserve, and a successor may take it last | Homes' sizes and every budget stay as they were, and no home goes without a successor for it |
| The usual draw is made, and only then exchanged within that operator | An operator whose relays were the only prepared ones to suit a wish would otherwise win every such home |
| The home counts as new from its opening | A ready home is full at 67 people, and a new one at twice that. Had it counted as ready, the crowd would have been shown twice the relays |
| Enough members to include an honest one | One alone could keep 512 relays registering for ever |

**What a censor can do.** With a short fault at the border, or thousands of identities, it can have up to 512 relays register in vain each minute. It is shown none of them.

## On real processes

It works: in a fifteenth of `surge`, 20 relays first registered between 1 and 5 s after the wave, against none in three runs before. But those runs' hosts and code differed, and their moves took 0.9 to 2.2 s at the median, against 0.85 to 1.1 now.

The builds took turns on 32 cores, with 800 relays, of which a tenth died and 15% were blocked blindly. About 2,100 people were cut off. No promise was broken, and nobody paid by mistake. The new build also has [3251](3251-a-members-garbage.md)'s changes.

| seed | decided; moved, at p50: before | now | moved, at p90: before; now | a relay within 15 s | relays known |
|---|---|---|---|---|---|
| 3251 | 6.3; 7.5 | 6.3; 7.2 | 8.4; 7.7 | 93.8%; 96.6% | 11.9%; 12.2% |
| 3252 | 6.5; 7.3 | 6.5; 7.4 | 7.7; 8.0 | 100%; 99.8% | 12.1%; 12.4% |
| 3253 | 6.5; 7.3 | 6.5; 7.4 | 8.1; 8.0 | 99.7%; 99.95% | 12.8%; 12.6% |

That is no difference: the hosts' own delays varied more, and 0.3 points are two relays. The scenario was badly chosen. Its five ready homes take between half and all of its movers, where the country's take a fifth.
It does show that those whose successor was blocked mostly had a relay within 15 s. So second rounds alone need not miss the target, while nothing is full.

## The model

The model asks no questions, so as shipped it prepares nothing. For these runs it was patched to prepare all that it may at every crowd of 20 vouchers in a second, and at least each half hour.
These are tenth-size copies of its scenarios. Each figure is the worst of the same six seeds, before and then after, though the draws differ from the first prepared home on.

| censor | known, peak | known, mean | asks held |
|---|---|---|---|
| `blind-waves` | 51.9%; 51.9% | 33.0%; 33.0% | 99.46%; 99.46% |
| `follow` | 37.77%; 37.65% | 29.1%; 28.5% | 92.50%; 92.48% |
| `flood` | 16.57%; 16.43% | 14.4%; 14.4% | 99.71%; 99.71% |
| `2-ride` | 7.45%; 7.38% | 1.67%; 1.71% | 99.93%; 99.92% |
| `4-daily-grind` | 5.1%; 5.2% | 3.99%; 3.95% | 99.98%; 99.98% |
| `hostile-relays` | | | 99.94%; 99.94% |
| `fakes-many-networks` | | | 99.97%; 99.97% |

Two of ten shares rose and five fell. The largest rise is four relays of 4,000, which is within the differences between seeds in 2680.

