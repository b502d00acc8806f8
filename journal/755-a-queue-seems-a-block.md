# 755: Bug 255, a queue of handshakes at a capped relay seems to be a block (open)

**How it showed.** A sound relay had `--max-monthly 20GB`, which bears 37 users. One of them downloaded 11.7 GB, so that only the reserve was left. Seven others then opened their clients, 3 s apart, and sent nothing.
Six were told that the relay was blocked, and paid (D18). Before the download none did. With `40GB`, and the count set by hand, four of six paid.

A restart does it too. A relay with `--max-rate 100KB` and the 12 users that this bears was killed and started at once: 7 paid in one run, and 6 in another. With `5MB` or no cap none did, nor with six users.

**Found by** a tester of the fix of [bug 229](729-a-fair-share-seems-a-stall.md), on real processes on a busy machine.

**Cause.** Handshakes get a quarter of the rate, or half of the reserve's, which is 1.8 kB/s at that cap. A client hears nothing while its answer waits, and dials again, which adds to the queue.
The relay answers its portal meanwhile, and that is the council's test for a block. [Bug 49](549-handshakes-and-the-month.md) named this as a cost of its fix.

**Test.** `TestBugARelayOnItsReserveSeemsBlocked`, which is expected to fail. It shows the wait, and not the payment.

**Not tried.** A relay could tell its portal that handshakes are waiting, so that moves are put off as for an overloaded portal. The default caps were not run: on their reserve, handshakes get 45 kB/s for up to 610 users.
