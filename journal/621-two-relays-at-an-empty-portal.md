# 621: Two relays at an empty portal keep their users

**Open.** It came with the fix of [bug 44](544-a-portals-wait.md).

**How it showed.** Two hostile relays attach to a portal that has no others, as one has after a restart. They fill it, and ignore its request to try the sibling. The council then answers their users with Stalled for as long as they go on, and nobody moves.

**The cause.** A refusal counts while a third of the portal's other relays are pressed. Relays choose their portal, so they can choose their witnesses.

**What was weighed.** None of these was built.

- A least number of witnesses, or a least share of the operator's relays. A small portal that is truly full would then have its users pay, which is bug 44 again.
- A limit on how long a relay is vouched for. That has the same fault in a long overload.
- Vouching only while no sibling has room. That needs a new message between portals, and a memory of relays that leave and come back, since one answer in 40 s holds a client. It is the one to try.

The fix of bug 44 stays: that one spent vouchers and retired homes with no attacker. This one only delays, and ends when three honest relays are in service at the portal.

**The test.** `TestBugTwoRelaysAtAnEmptyPortalKeepTheirUsers`, an expected failure.
