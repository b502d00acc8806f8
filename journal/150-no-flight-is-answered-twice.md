# No first flight is answered twice

**Problem.** To be quick, a relay must answer a client's first flight. A censor who recorded that flight must not get an answer to
it. The usual defence is a timestamp within a window, and a list of the flights seen in that window. But a relay may restart with an
empty disk, and a phone's clock may be years out.

**Options.** These were reasoned about. Only the last was built.

| | what is wrong with it |
|---|---|
| a challenge before any answer | the challenge is an answer, and costs a round trip |
| a window of ± W, and a list on disk | an empty or old disk forgets |
| a window of ± W, refusing stamps from before the start plus W | the relay is deaf for W after each restart, and a clock more than W out never works |
| a nonce for each run, in the contact | a restart strands every client that cannot look up |
| binding the flight to the client's address | a client behind NAT does not know it, and the censor can forge it |
| **any stamp between the relay's start and its present, and a list in memory** | see the limits |

**Choice.** A relay never answers a stamp from its own future. So all that one run answered is stamped before the next run began, and
nothing need be kept. The window is then the whole run, and the dialer's task is to name *any* moment in it. It usually knows one with no
clock at all: the time in the relay's registration. It tries that, its own time less a minute, and its own time, about a second apart.
`TestWhichClocksGetThrough` has the table. A flight that was refused is remembered too, or it could be replayed once its time had come.
The list has 65,536 places, and forgetting a flight refuses all stamps up to its own. So a flood can narrow the window, to the time that
65,536 flights take, but cannot close it.

**Checked.** `carriertest` replays each carrier's traffic whole, cut short, altered and reflected: during the stream, after it, and after a
restart. It also holds a flight back while a copy is answered. Five edits that break a carrier were each caught: no list, no check of the
start, closing on a bad flight, no check of the relay's key, and no window for datagrams.

**Limits.**
- **A copy that arrives before the original is answered in its place.** No protocol that answers one flight can tell them apart. The censor
  gets the ciphertext that it would have seen anyway, and sees that the original is then ignored, which marks the port as one that refuses
  replays. The client gets through on its next flight. The same goes for a flight that the censor drops and sends later, in the same run, and for one
  stamped in the future, if the relay restarts before that time. P8 should say "at most once" in so many words.
- If a relay has restarted since a client last heard of it, and the client's clock is over a minute fast or is slow by more than the relay's
  uptime, the client needs a lookup first.
- A relay whose clock is set back across a restart, by more than the restart took, answers the flights of that interval once more.

**Wrong guess.** At first the start was reckoned at every flight, as the present less the uptime. Those are two readings, and on a loaded machine a
pause between them refused an honest flight. It is now fixed once, and reckoned again only when the clock has been set.

[Journal 170](170-which-stamp.md) has since changed the order of the stamps, and given relays 2 s of leeway.
