# 935: A whole network on a fake clock

**Problem.** No test joined the shipped client, relay, portal, gateway, nodes and council without real waiting. So each rule was tested against a stand-in for its peers, and most
wrong payments lay between roles. The council's and the ledger's own tests took 324 s and 334 s, mostly asleep.

**Chosen.** `testing/synctest`, an in-memory TCP and UDP (`memnet`), and `testbed`, which founds a network offline and runs every role's `Run`. A scenario of a minute or two costs
about 2 s of processor time with one member, and 6 s with four. The council's and the ledger's tests took 138 s and 115 s, side by side on four cores.

**It is not free.** With each test in a process of its own, those two packages now use 295 s and 210 s of processor time. In one process each, on real clocks, they were measured at 160 s and 148 s.
The gain is that a busy machine cannot fail them, and that most single tests take a second or two.

| choice | other option | why |
|---|---|---|
| Lost segments are sent again after waits that double | The portal's old `wires`, which delivered the moment that a cut healed | Rules about stale dials and reboots need TCP's real delays |
| Writes never block | A bounded buffer; not built | A writer that waits with TLS's mutex held stops the clock. The ledger's tests of unread answers and of a hung disk therefore stay on real time |
| Observe wallets, and which relay carried each page | The client's status, or the council's metrics | Those were being redesigned, and are the parties' own word |
| Excuse the two goroutines that CometBFT leaves behind each log | Close its `AutoFile` | That closes a channel which is still registered for SIGHUP |

**What went wrong.**

- Three tests of distant members spun for ever, in CometBFT's flush timer. With a timeout of zero it sets itself again at once for as long as the link's sender is busy. At 1 ms,
  `TestFarApart` went from over 365 s of processor time to 3 s. By the code it would spin on a real clock too; that, and the cost in latency, were not measured.
- QUIC spun too. It counts from the real time at which the program started, and synctest begins in 2000, so its times were negative. Tests now begin next January.
- The test of a restarted council failed in one run of three. It stopped all members once the first had answered, and one came back with no record of any vote, as a member does that has never
  signed. That member waits for the others. The test now has every member answer first.
- A stopped clock looked like a hang until the test's timeout. `fakeclock` now compares stacks every 10 s, and names the goroutine.
