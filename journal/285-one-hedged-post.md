# One hedged post, one claim, and retries that do not feed an overload

**Result.** A claim to a slow council is sent at most once through each of four gateways and waited for 10 s, where it was sent up to eight times
and given up after 6 s. When servers say "busy" it is sent twice, where it was four times. Waits are unchanged, as far as single runs can tell. The request layer
went from 2,828 lines to about 2,600, with 110 taken over from `connect`. The goal of 2,050 was missed: [286](286-what-the-request-layer-could-not-lose.md) says why.

**Problem.** Four loops were nested: gateways, two rounds, a second check after a split answer, and the caller's. Each was sound alone. Together they
answered a late council with more copies, each signed anew. Redeem, check-in and check were three calls with two ways of counting.

**Choice.** Two layers.
- `hedge` tries a path, and the next when none is on time. Each try gets twice as long as the last. The same function makes connections, so a post
  connects first, and a thin line carries it once. Two gateways that say "busy" end it: one may lie, but two are likely to be right.
- A question for several servers takes up to three such posts, each through another gateway first, and each for those still to be heard. Only the first
  blames the gateway for silence. A claim is signed once, unless it is refused.

Lookups now use the shared payload that claims already had, so digests went from the client, the replica and the wire. A lookup fell from 4.8 to 4.1 KB (`bench size`).
A node sends the record five times for a lookup where it sent it twice, and a gateway learns which replicas agree.

**Measured,** with the old connection logic on both sides (744ac76's parent, and that with this change). One run each, on busy machines. The rough
scenarios are their first crowd at 40% of its size, with three gateways, and `slow-line` has 1,200 asks. No promise was violated.

| p50 / p99 of the crowd | before | after |
|---|---|---|
| `brief/rush` | 1.10 / 1.88 s | 1.10 / 1.84 s |
| `rough-crowd` | 2.9 / 9.0 s | 2.9 / **10.0 s** |
| `rough-gateways-hostile` | 4.05 / 11.2 s | 3.92 / 11.3 s |
| `rough-gateways-mute` | 3.08 / 10.1 s | 3.12 / 10.1 s |
| `rough-gateways-slow` | 3.08 / 10.1 s | 3.15 / 9.7 s |
| `slow-line` | 9.0 / 19.4 s | 9.0 / 18.8 s |
| `hostile-gateway`, background | 0.54 / 1.61 s | 0.54 / 1.58 s |
| `false-time`, background | 0.55 / 4.9 s | 0.55 / 4.3 s |

The second row was not repeated, so it may be chance or a loss.

**What failed.**
- Newcomers were 0.5 to 1.8 s slower, because the rosters were fetched on a connection that was then closed. They keep it now.
- A majority had answered "empty", and later rounds asked only a mute replica, through every gateway. An independent check found that in the old code, at 32.7 s, and the new had it too.
- One ask in `hostile-gateway` never ended, and its process grew to 112 GB. A starved driver can read the line later than the clock. The state machine then
  dated the line's recovery in the future, counted none of its new dials as evidence, and dialled for ever within one step. A test reproduces that, though no dump proves it was this run's cause.

**What it costs.** A question that fails, or needs its third round, shows the client to a third gateway. In return two hostile guards can no longer hold a lookup.

**Found by a reader afterwards.** The count of findings, kept from the old code, pooled findings that disagree: one liar's Unheard and two honest Alives made an agreed Unheard.
Now a finding needs enough members who say it, or something that implies it. Otherwise the rest are asked.
