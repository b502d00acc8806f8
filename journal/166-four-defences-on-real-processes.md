# Four defences on real processes

**Problem.** Four defences had been seen only in unit tests or the model. `e2e/limits_linux_test.go` now tries each on the demo.

| defence | what is done | what happened |
|---|---|---|
| an operator's share ([137](137-an-operators-share.md)) | A second operator joins with one relay, and a home of the first loses its relay. Successors usually stay at their portal | The home crossed over, and came back when that relay left too. With the cap edited out, the test fails |
| a forged link ([117](117-a-link-only-says-where-to-ask.md)) | A newcomer's only gateway is an unlisted one that works. It later restarts with that link, and its relay dead | The forger got one post, for the rosters, and the user was warned |
| a ticket ([130](130-fair-shares-in-a-tree.md)) | A volunteer dials its own relay with that relay's keys | "Not in service", also with the council down. The same code gets a page through a seated relay. With the rule edited out, the test fails |
| retirement ends ([136](136-retirement-ends.md)) | With epochs of 4 s, a home's five members pay to leave. Every other relay then withdraws, and a newcomer asks | **It failed.** The term ended on time, and the newcomer was still waiting two minutes later |

**The failure.** The abandoned home was still open. A home is sealed when its lane's next cohort opens, which takes a relay, and the only
relay was held by that home. So the case that an end to retirement was meant for, a small network emptied by mistakes, never recovered.
The unit test had used a founder's home, which is sealed from the start.

**Options.** Sealing every home as it is retired would undo the newcomers' lane under attack, which keeps blocked homes open for
Sybils to waste puzzles in. Not built. Instead an open home that everyone has left is sealed when there is no reserve and its lane is not
under attack. The newcomer then connected. This was not measured in the model.

**A second finding.** Once relays chose their own carriers, the test of the cap failed 4 times in 10: each time the second operator's
relay had another carrier than the home. A successor keeps its home's carrier sooner than heed the cap, so the cap holds only among
operators that have a reserve on that carrier. The test now gives the relay the home's carrier, and passed 12 times in 12.

**Left.** The cap was seen for one successor, and not as a share of many homes. The ticket's holder used the shipped client, which heeds
the refusal; one that does not is in the tunnel's tests. The test of retirement takes two minutes, which is 29 epochs.
