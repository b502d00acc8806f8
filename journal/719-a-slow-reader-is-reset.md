# 719: Bug 219, a slow but steady reader was reset

**How it showed.** One end sent 5 MB and closed. The other read 12 kB/s without a pause, and was reset after 4.1 MB. It happened both ways.

**Found by** a tester of the clients.

**Cause.** `Join` sees movement only in its own reads. The kernel took the last 4 MB at once, so nothing seemed to move for the minutes that they lasted, and the reset then threw them away.

**Fix.** At that timeout an end that has been given all of its bytes is closed, and not reset. And on Linux and Apple's systems a guarded socket holds at most about 128 KiB that it has not sent (`TCP_NOTSENT_LOWAT`),
so writes keep pace with the reader. Without that, a slow site would get the whole upload, but too late for its answer to be passed on.

**Tests.** `TestBugAReaderThatWasGivenEverythingIsReset`, `TestBugTheKernelHidesMegabytesOfASlowReadersProgress`.

**Cost.** Less is buffered for an end that does not read, so its sender waits sooner. Bytes in flight are not limited. The effect on speed was not measured.

**What remains.** The tunnel and the reader's own kernel still buffer some hundreds of kB, and more after a fast start. An end that takes over two minutes to read those gets them all, but may find the connection gone when it answers.
