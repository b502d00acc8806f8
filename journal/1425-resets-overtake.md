# 1425: A reset can overtake the bytes before it

**Found by** a model's reading of what the journal and docs admit.

**How it showed.** A program that reads late got 119,296 of 200,000 bytes, and then an error.

**Cause.** `Join` reset the socket as soon as the other end had failed, and the kernel then drops what it has yet to send. The plain HTTP proxy and the stack behind `--tun` did the same.

**Fix.** The reset waits until those bytes are acknowledged (`tunnel.Flush`), unless they stand still for an hour at a program, or for 5 s at a site. A program that has sent bytes which nobody will read may be stuck in a write, so it gets 8 s. Systems that do not tell what they hold remain in [1424](1424-uploads-left-to-the-kernel.md). For half-closed streams at 256, see [1402](1402-closed-streams-hold-no-place.md).

**A fault of the fix,** found by an independent model's test of it: the two waits were swapped, and no test paused for over a second (`TestAResetWaitsLongForAProgramAndBrieflyForASite`).

**Cost.** A reset comes up to a second after the last bytes were taken. A program that never reads holds a socket for an hour, or until the proxy needs it.

**Tests.** `TestAnAnswerThatIsFollowedByAResetCanBeRead`, `TestAResetDoesNotOvertakeAnAnswer` in `proxy` and `device`, and `TestAResetReachesAProgramThatIsStuckInAWrite`.
