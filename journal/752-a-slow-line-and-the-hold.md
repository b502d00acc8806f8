# 752: On a slow line, the hold and the wait for a portal pass 30 s (open)

**How it showed.** The case of [bug 241](741-two-waits-add-up.md), with round trips of 0.8 s: the council was out of reach, and four nodes restarted.
`hopscotch lookup` first gave a blocked relay after 35 to 37 s, in three runs of three, and one that was not blocked after 32 s (B1, D3). The last release's client took 23 s on that line.

**Found by** the fixer of bug 241, by reading, and shown by a tester of that fix.

**Cause.** Only when the hold of 22 s is over does a lookup ask a portal the time, for up to eight round trips. It then looks up again.

**Test.** `TestBugASlowLineUsesUpWhatTheHoldLeaves`, an expected failure.

**Left to try.** A shorter wait would leave such clients with no portal's word. But a refused lookup could ask the portal meanwhile, through a relay that the client knows or that the refusals name.
