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

**Test.** `TestMembersThatLoseTheirDisksInAnOutageOfSTUNLearnOfIt`.

## The ledger remembers

With three disks of four lost, too few were left to ask. Each member now keeps "I have heard STUN" in the ledger, as one more mark in the list of silent portals that it reports, and no longer in a file. So it knows again as soon as it has caught up. No format changes. The cost is 32 bytes for each member, and one report in its life. An operator whose member loses UDP for good used to remove the file, and now creates `data/no-udp`.

`TestMembersThatAllLoseTheirDisksInAnOutageOfSTUNStillKnowOfIt` fails without it. `TestALineThatLosesUDPIsNotTrappedBehindNAT` had got members that never heard STUN by removing that file, and now cuts them off from it before they first start.

## Still open: members that could never send UDP

Take a network whose members never could, and whose portal does not hear STUN now. In one run STUN is down. In the other it is up, a client's line has lost UDP, and the portal is firewalled or lies. The client, the members and the portal see the same in both. The first must not pay, and the second must not be trapped.

| considered | why not |
|---|---|
| Any member that does not hear STUN says that it is down | It deletes all memory and asking, and nobody pays. But the second client then waits for good, and the test above forbids that |
| Gateways or nodes as witnesses | They alone can part the runs. But any number of them may be hostile, so they could make everyone behind NAT pay, or trap them |

A network avoids it by letting its members send UDP, as the guide asks. `TestNobodyPaysForAnOutageOfSTUNThatTheMembersCouldNeverReach` is marked.
