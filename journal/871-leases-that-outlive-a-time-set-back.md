# 871: Bug 371, after the time is set back, lookups return a relay that has withdrawn (open)

**How it shows.** The council's time jumps ahead, and the operators restore with `--set-time-back`. Lookups then return a relay that has left (D2), in two ways.

- The relay stops after the restore, and lookups say that there is none. Once the epoch to which the time had jumped begins, they return it again, until the lease that it wrote while ahead ends. That was 60 s with short epochs, and by reading can be most of an epoch. The last release does the same. It did not show where a successor took the seat.
- The jump is of one epoch, and the relay withdraws while the time is ahead. After the restore, lookups return it until its lease from before the jump ends.

**Found by** a tester who attacked the fix of [bug 362](862-lookups-after-the-time-went-back.md), on real processes.

**Cause.** A relay withdraws only in the epochs that are open. Nodes keep the stores of epochs that are now in the future, and a lookup checks only that a lease has not ended.
And the previous epoch is never set aside, so it lacks the mark that makes a replica wait for renewals.

**Test.** Both cases of `TestBugALeaseOutlivesATimeThatWasSetBack` are expected to fail. They show the replicas' part alone.

**Left to try.** No fix has been attempted. A node whose confirmed time is before an epoch opens could discard its entries there. The previous epoch could get the mark whenever the time goes back into it.
