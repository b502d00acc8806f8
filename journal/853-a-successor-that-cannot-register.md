# 853: Bug 353, users paid to leave a successor that could not register yet (narrowed, open)

**How it showed.** A portal's disk was full, and its sibling was down or full too. A relay stopped, and the disk was mended 50 s later. A successor was seated at once, but every user paid to move after 41 s (D18).

**Found by** a tester of the core, on real processes.

**Cause.** The portal withheld the successor's grant, so the council answered Refilled with no registration. The client took that for a successor that it [could not use](774-a-move-leaves-a-successor.md), and its move insisted.

**Fix.** If no registration came, the client's first move does not insist, and so the council can put it off. The second does, since some members may hold a registration that the client was never shown, and would refuse for good.

**Test.** `TestBugASuccessorThatCannotRegisterYetIsLeft`. In the tester's two cases with full disks all four users paid before, and none after.

**Tried.** Putting off two moves. A tester's hostile successor then registered after 112 s with its port shut, got a fresh deadline as a new relay, and held users for 160 s.
So one move is put off, and a successor that registers after that gets only what is left of the deadline, or 10 s. `TestBugALateRegistrationWinsASuccessorMoreTime` tries each moment.

**Cost.** A hostile successor that withholds its registration now keeps the home's users for up to about 95 s, and not 40 s (D17). No format changes.

**What remains (open).** A fault that lasts for over about 80 s still costs a voucher, and the test's last case is expected to fail.

**Two runs.** In one the portal's disk is mended after three minutes. In the other a hostile portal says the same of its disk, and never gives the grant. The client and the members see the same until then, and only a move helps in the second.

**Left to try.** Members could put a move off while no portal at all has lately saved a checkpoint, which they see for themselves.

**Attacked.** With both portals' disks full for 50 s, none of another tester's clients paid under the final rule.
