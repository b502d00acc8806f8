# The gateway holds back a crowd that the council cannot take

**Problem.** With the council short of processor time, the number of people served did not level off. It fell to nothing,
and stayed there for half a minute after the crowd had gone. Members shed by a shared rank (052), but only after opening a
parcel, which was 45% of their work. Consensus starved behind it, so no redemption was decided and everyone asked again.

**Test.** `varnia run scenarios/brief/overload.toml --starve council --council 7` puts all seven members on one core, which
serves about 50 re-hops a second, and offers 20, 50, 100 and 500, and then 20 again. Patience is 15 s. On 32 quiet cores:

| | served a second, at 100 | at 500 | connected of the 20 a second afterwards |
|---|---|---|---|
| members shed by rank (fcb93fb) | 12 | 0 | 35% |
| gateways cut at each poll, from a lag of 60 ms (40b427c), two runs | 52, 51 | 30, 28 | 100%, 100% |
| gateways cut once a second, from 100 ms (0ffa55a) | 48 | 36 | 100% |

Only the first run of the second row is valid. In the others the generator, with 7,000 clients waiting, began 1% of its
asks 1.3 to 3.1 s late, so they are void as runs, and their rates are indications.

**Choice.** A busy gateway asks the members four times a second how long their work waits for a processor. Unless a
threshold are keeping up, it cuts its rate of batches to the council and gives the rest a hint. A connection that was let in
may send two more, so that a check which was paid for is followed by its redemption. The two tunings cannot be told apart;
the second ships because it is slower to act on a passing hiccup.

**Not built.** Members could refuse parcels unopened, but each would refuse different ones, and a client needs five of
seven. Gateways could go by how long batches take, but anyone can send a slow batch, and so close the door on others.

**What is left.**
- At ten times the overload point this serves 55 to 70% of the peak. **The target of 80% is missed.** Some of the loss is
  people let in with too little patience left to finish.
- Behind a front that shares connections, follow-ups go to whoever is next, and the preference for those half way is lost.
- A flood sent straight to the members makes gateways hold back honest clients too, down to 8 new batches a second each.
- The valid run had 182 violations of `recovery` (a relay that never failed was not registered) in 64,987 checks. Its
  history was lost, and four more runs of the scenario had none. In one of those, starved members left 32 relays
  unregistered until 1.2 s after time zero. That would explain it, but **the cause is not established.** A late start has since been
  [shown to do this](124-runs-that-prove-nothing.md), and now voids a run.
