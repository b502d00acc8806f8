# 867: Bug 367, a full relay keeps a friend out with that friend's own dead connection (open)

**How it showed.** A private relay has `--max-clients 2`, and two friends. One's connection dies silently, as when a NAT forgets it. That friend was back only after 144 to 152 s, on `tcp` and `udp` (D16). With a place to spare it takes under a second.
Its open stream survived in all five runs. Meanwhile the client also says, wrongly, that the relay does not answer.

**Found by** a tester of the clients, on real processes.

**Cause.** The relay counts connections. The dead one keeps its place until the portal gives up on it, after 145 s. Equals do not evict each other, and a private relay's client cannot move.
A public relay's user would pay to leave instead, as under [bug 44](544-a-portals-wait.md).

**Fix, in part.** Only the portal can tell that a new connection resumes the old one's session, and it then closes the old. So a full private relay has a **doorway**.
One connection may wait there, if its address has a place already. It carries under 8 KiB, for up to 10 s, and gets the next place that comes free. It evicts nobody.
After a wait in vain the doorway is shut for 20 s. In the same five runs the friend is now back within a second.

**Cost.** A full private relay can have one connection over its cap. Somebody who is one too many, and shares an address with a friend, is connected for a moment about twice a minute, and can fetch a few kilobytes.
Their client takes those cuts for a network that freezes connections, and says so between reports of no room. So may a friend's, in the last two cases below.
Such a person also competes for the doorway. Public relays have none, since their clients would take a wait in vain for a block.

**Considered, and not built.** Letting a connection replace a silent one from the same address. A live client may be silent for 100 s, so a neighbour behind the same NAT could take its place, and its streams would be cut two minutes later. Over `udp` the address can be forged, too.

**Tests.** `TestBugADeadConnectionKeepsItsOwnerOut`, `TestTheDoorwayServesNobodyOverTheCap` and `TestThePlaceThatComesFreeGoesToTheDoorway`.

**What remains.** Three cases of the first test are expected to fail.

- The friend comes back from another address. A doorway for every address would hide "no room" from all who are one too many.
- The client has restarted, so it resumes nothing, and the portal closes nothing.
- The connection died in a download that filled the relay's buffer. The relay waits to write, and so does not read that the portal has closed the stream. On real processes that was one run of four. Reading ahead while the doorway is in use is left to try.

A volunteer avoids all three by setting the cap above the number of friends.
