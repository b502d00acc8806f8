# 433: Stalled uploads on Windows

A model's [review of the limits](../1150-the-last-of-the-wrong-answers.md) found it. On Windows, an upload whose site had stopped reading outlived a program that gave it up, and held one of the client's places.

**Cause.** The client learnt of a reset there only by reading, and it reads nothing while the site does not.

**Fix.** A stalled copy asks `WSAPoll` every 5 s. Only an error together with a hang-up counts, and only before the clean end has been read, so a half-close cuts nothing. Unlike on Unix no deadline is set, since on Windows that cancels the send.

**Test.** `TestAStalledUploadEndsWithItsProgram`, built for Windows and run under Wine 8.0: all three cases failed before, and pass. It replaces a test that stood a pipe in for the socket, which no fix could have passed. **It has not run on Windows, and CI runs it only on Linux.**

Wine 8.0 lacks `ProcessPrng`, without which Go does not start. `go test -c -overlay` can put `SystemFunction036` of advapi32.dll in its place, in the runtime and in internal/syscall/windows.
