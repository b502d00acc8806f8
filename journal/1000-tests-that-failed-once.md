# 1000: Tests that failed once

Two of 3,042 tests failed in one run of CI, after three clean runs of the same commit.

- `TestAHandoverGivesASybilNothing` was told "no room". Its portal had the real gate, which refuses a handshake that gets no processor for 200 ms. Tests of other things now have no gate.
- `TestADirectoryThatGatewaysHideFromARestoreGivesWay` never found its relay. The logs show that relay going back to the reserve after the restore. So the member that was copied had not yet
  applied the block that made the client's home, which three others can decide without it. That is the documented loss of a restore. The tests now copy a member once it has caught up.

## Looking for the next

Repeating CI finds such a test about once in an hour. So each test program was stopped for 0.1 to 0.6 s, about once a second, as a full machine might stop it.
The quick tests passed three times so, and once under the race detector. Of the slow ones, four failed, all in package `connect`. Each gives a client a real minute to move, and the stalls make its line look unsteady, so it rightly waits.

Nearly all of that package's tests now run on the fake clock, with the same bounds. Those that race against a puzzle or a hung disk stay on the real one.
