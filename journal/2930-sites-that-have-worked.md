# 2930: Sites that have worked (bug 2463)

**Problem.** A sound egress may reach none of the four control sites. A user who was alone there, and tried only dead addresses for 30 s, then made the portal unhealthy and sent its relays away for good. [2820](2820-what-an-exit-knows.md) gave each user one vote, which does nothing against someone who is alone.

**Cause.** A control that had never been seen to pass was taken as evidence when it failed.

| option | result |
|---|---|
| Run the controls once, while clients succeed, and distrust them if they fail | Every portal and every demo would dial real sites. An exit that had failed that test could never be found dead |
| Trust them only once clients have reached those very sites | An exit that was dead from the start would keep its relays |
| Remember sites that clients have reached, and try those *in place of* the controls | Rejected in [1895](1895-a-dead-exit.md): a client could offer its own, and close them |
| **Try them only after the controls have failed, and let them only acquit** | Chosen. Closing one's own sites then gains nothing over offering none |

**Fix.** The portal keeps 16 sites and 16 names that have worked, in memory, with no user and no time. Each user offers one in each 10 s, and every offer since the start has the same chance of a place. An exit is dead only if the controls fail and all of these do. If only one of these passes, `/healthz` warns for ten minutes, and names `--control-site`. A name is tried by a random name under it, which no cache holds. It is kept only if it had an address that clients may reach, since a name server that is cut off still denies `invalid`, and resolves `localhost`.

**Costs.**
- An exit that has lost the four large sites and nearly all others, but not one of the 16, keeps its relays and only warns. Before, it sent them away.
- A seized portal's memory has 32 sites and names. While its controls fail and most users do, each is tried every 10 s.

**What is left is a limit.** Take a sound exit that reaches no control, at which no site that it knows of answers: none has yet been reached, or its one user has closed those that they offered. Take another that is dead. Both portals see every dial fail, whichever site they can name, and the second must send its people away. More memory only moves the line: to flush out other users' sites, one must now have made nearly all offers since the start. One good connection ends it.

**Tests.** `TestNorCanAUserWhoIsAloneThere` has lost its mark, and is otherwise unchanged. `TestEachUserHasOneVoteOnTheExit` demanded that two failing users make such an exit dead beside one who succeeded, which was this bug. It now demands that they start the controls, that one does not, and that the exit stays well. `TestAnExitThatHasNeverReachedAnythingIsTakenForDeadUntilItDoes` bounds the limit.
