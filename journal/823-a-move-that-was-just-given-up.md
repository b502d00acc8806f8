# 823: Bug 323, a move that was given up can still be spent for 30 s (open)

**How it shows.** A client sends a move, its relay comes back, and it gives the move up. If a partition or a gateway delivers that within 30 s, it is spent. The client has paid, and goes on with an identity that the council has dropped (D18).
An older client's move has no time, and can be spent for hours.

**Found by** the fixer of [bug 277](777-a-move-that-was-given-up.md), of which it is the remainder.

**Cause.** Members see just what they would of a client that still wants to move, on a slow line. They must let that one leave even a relay that seems well. A shorter limit would refuse it, and a request to cancel can be lost or overtaken.

**Left to try.** A client that has given a move up could ask later whether it was spent, and take the new home. It would still have paid.

**Test.** `TestBugAMoveThatWasJustGivenUpIsSpent`, expected to fail. It was not run on real processes.
