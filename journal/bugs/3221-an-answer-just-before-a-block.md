# 3221: An answer just before a block

**Problem.** In two of three runs of `rough-wave`, one blocked person never decided to move ([3180](../3180-three-waves-timed-again.md#rough-wave)). Those histories were not kept. Their lines lose only 3%, which is too little for chance.

**Search.** A smaller `rough-wave` on real processes, with 160 people cut off, showed nobody who took over 24 s to decide. It did show that such lines cut a sound relay's connections short, which makes it suspect.
So we blocked relays in the client's simulation, on lines of 250 to 1,200 ms that lose 5%, after each of three pasts:

| before the block, the relay | stayed for over a minute, of 400: `tcp` | `udp` | behind NAT |
|---|---|---|---|
| worked | 0 | 0 | 0 |
| carried nothing | 0 | 0 | 0 |
| seemed frozen | **10** | 0 | 0 |

**Cause.** On a lossy line a frozen relay is judged only once it has answered no dial for 5 s. That was counted from the search's first dial, and never began again. If the block fell between a dial's connection and its handshake, the relay had answered in that search, and so was never silent. The person waited for the 2 minutes after which it no longer counts as frozen.

Our first guess was a line that loses too much to be steady, and too little to count as lossy. Judging those by trials after 20 s changed nothing.

**Fix.** The silence runs from the first dial after the last answer. None of 600 now stays, and p99 falls from 94 s to 32.5. A fault still gets its 5 s.

**Not shown:** that this is what `rough-wave` met. It was not run again at full size, and its one violation of P1 is not traced.

**Test.** `TestAnAnswerJustBeforeABlockHoldsNobodyOnALossyLine`, in which 91 of 100 stayed.
