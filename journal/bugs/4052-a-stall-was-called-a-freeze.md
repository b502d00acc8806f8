# 4052: One stall was called a freezing line

**Found by** a model that recorded clients' status under random faults, on real processes.

**How it showed.** After the path failed once for 4 s, 13 clients of 30 said that their network freezes connections, through calm minutes and a restart.

**Cause.** The status showed the wallet's guess for the next dial, which one stall at 13 to 24 KB sets. The trial that would clear it waited until a braid had carried 64 KiB.

**Fix.** A braid makes its trial as soon as it carries anything, so a wrong guess is gone within a second, before it can shape a move. The person is told only once a trial has opened and stopped, while the braid went on. That is not saved.

**Cost.** On a line that does freeze, each braid spends one connection on its trial however little it carries, and the warning comes 15 s later.

**Test.** `TestAGuessThatTheLineFreezesIsNotToldAndIsSoonDropped`. `TestAFrozenLineIsResumedAndCostsNoVoucher` now waits those 15 s for the warning. `TestTwoCutsAreNoReasonToStay` waited for the false warning before it went on, and no longer does.
