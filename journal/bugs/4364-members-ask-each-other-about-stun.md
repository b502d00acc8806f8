# 4364: Members that had lost their disks denied an outage of STUN

**Found by** a model that read [2502](2502-members-remember-stun.md) against the promises.

**How it showed.** On the fake clock, two members of four lost their disks while STUN was down. The client took their word for every other question, and paid after 10 minutes to leave a sound relay behind NAT. The reading had said 5.

**Cause.** A member that has never heard STUN may be unable to, so it says "seated". Two such are enough for a client.

**Fix.** Such a member asks the others at each check, and goes by enough of them to include an honest one. They answer only from what they have heard themselves, so members cannot keep each other in a false belief. That also covers two of four that could never send UDP.

| not built | why |
|---|---|
| Save what the others said | A member that can never send UDP would then call STUN down for ever |
| The client prefers "no STUN" to "seated" | It would have to await more answers in every wave, or believe one member |

**Cost.** A request to each member every 20 s, from one that has never heard STUN while the roster lists it.

**What is left** is part of limit 44. If under that many members have ever heard STUN, an outage looks like a line that has lost UDP beside a portal that will not say so. The second must end with doubt.

**Test.** `TestMembersThatLoseTheirDisksInAnOutageOfSTUNLearnOfIt`.
