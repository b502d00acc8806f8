# One deadline

**Result.** A client whose line has worked for 40 s, and whose relays have carried nothing, pays a voucher and leaves, whatever the council
has said or not said. One finding puts that off: that every portal is silent. In `trapped.toml` everyone now connects, where 2.3% of the crowd never did.

[222](222-what-broke-the-deadline.md) reverses two choices made here: the verdict on a deaf relay, and the move that names no identity.

**Problem.** A client left only on a verdict, and three things could keep one from coming or from counting.

| | at 96af294 | now |
|---|---|---|
| a relay forwards nothing and ignores pings, but sends its own (`trapped.toml`, one run each) | 97.7% of the crowd connect | all; p99 10.6 s, and 13.0 s for newcomers |
| a relay is killed, and its portal removed from the roster (`e2e`) | no page in the test's 2 minutes | it moves |
| one reset, and then the relay's death (`outsider -only cuts`) | no page in the 20 s allowed | 2.6 s |
| a scripted council that only says "busy", "refused", "unheard" or nonsense | no relay in a minute | a relay within one |

**The rule** replaces five waits: a minute for a silent portal; 30 s, 2 minutes and 10 minutes for three kinds of "full"; and 2 minutes or more
for a silent relay on a frozen line.
- The client does not name the identity that it leaves. So a mistake costs a voucher, and retires no relay.
- A Sybil gains nothing, since any voucher could always be redeemed as a newcomer's. P5 is about the relays of one home, which the rule leaves alone.
- The move counts among the three that are allowed before the waits begin. So full portals cannot keep a crowd moving every 40 s.
- It is tried once. Trying for 10 s, as other moves do, would have some people pay whenever a council came back that had successors for them.

**When all portals stall** no other relay would work. Seating could refuse every redemption then, but portals that the council cannot hear may still
carry traffic, and whoever cut them off would stop all newcomers and re-hops. So the council says `Stalled`, and only a client whose relay still answers waits on.
In `portals-stall` (75 s, one run each) nobody pays, where 253 vouchers were spent and a sound relay retired. Refusing redemptions was not built.

**Each case is also mended at its source,** so that the deadline is seldom reached.
- Any byte was a sign of life, but only an answered ping made a relay "alive". One that goes on sending 10 s after a ping is now judged as silent.
  Asking for a failed probe as well would add nothing, since the probe crosses the same trunk. A hostile relay gains nothing: it could always have died.
- Only listed portals could be silent. So a removed one's relays had nobody to speak for them, and its reserve could still be drawn. Removed portals are silent now.
- A frozen line forbade every move. It now only discounts the finding "alive".

**Left.**
- Someone with no spare voucher starts the puzzle at 40 s, and waits for it too. After three moves that led to nothing, the waits of 2 to 32 minutes still apply.
- A relay that reattaches every few seconds is never deaf for long enough. Its users are left to the finding "alive", or the deadline. Not tried.
- A relay that carries a trickle is not one that carries nothing.
- Those who leave at the deadline stay on their old home's count until their identities go idle.
