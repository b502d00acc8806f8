# A fixture that hung up

**Problem.** `TestABodyThatNeverComesTurnsNobodyAway` failed once in CI, with a connection reset 0.06 s in.

**Wrong guess.** That a port had been picked, released and given to a parallel test. Alone in a network namespace, where there is
no other listener, the test still failed 72 times in 1,500 under `-race` on a busy machine: 5 resets and 67 EOFs.

**Cause.** A stand-in overlay keeps each port bound for the whole test, and hangs up on callers while the port's member is stopped.
`Start` returned before the member's goroutine had asked for its listener. So a dial succeeded, and was hung up on.

**Choice.** `Start` opens the listener before it returns, and callers wait in its queue. The test is as it was, and passed 3,000
runs of 3,000. Retrying in the test would have mended only that one.

The class that we had guessed at was looked for too. Five fixtures and a benchmark freed a port on 127.0.0.1 that could still be
dialed or bound again. None was seen to fail. Each such listener now has an address of its own, from `hosttest.Loopback`.
The demo and live runs already drew their own addresses, with ports below those that the system hands out.
