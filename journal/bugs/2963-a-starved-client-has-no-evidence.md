# 2963: A starved client has no evidence (also 4415)

**Found by** the checker, in the last whole run: 96 people paid to leave sound relays while their own machines were short of processors, all on `udp`. A model that tested the limits could not bring that on by stalls alone.

**Cause.** Controls go over TCP, and were taken to speak for the whole machine. But TCP has buffers of its own and repeats what is lost, so a machine can pass every control and lose or delay all its datagrams. The client noticed a shortage only when its own timers were late twice running, and then only paced itself by that.
That is shown in the simulation. The run's record cannot show that it is what befell those 96.

**Fix.** While a relay is in doubt the client reads the meter that relays and portals use. Nothing that it met while starved is evidence, and a fault's 5 s begin afterwards. For a relay over UDP the same goes for any datagram that its machine has no room to send. At first any drop counted, which was [5090](5090-what-testers-found-in-the-clients-fixes.md).
The 5 minutes of doubt run on, so a machine that is always starved still gets away from a block. A starved relay says so to its portal, which then vouches for nothing.

| option | verdict |
|---|---|
| Count drops only while starved, as a relay does | A full queue needs no shortage of processors. |
| Count drops for relays on TCP too | Controls would show those, and any program's drops would hold people up |
| Give 30 s if STUN is silent too | All UDP lost for over 5 s, with no counter to show it, is the same run as a block of UDP. Every such block would take four times as long. It stays in limit 324 |
| Run the meter all the time | It wakes a phone 20 times a second, and no time before the doubt is evidence anyway |

**A path that is only late.** On the test network, everything between one person and their relay was delayed by 1 to 4.5 s, while gateways were prompt. *The guess was that UDP would pay.* It did not, on open ports or behind NAT. `tls` did, at 3 and 4.5 s: its address answered late, and the next stage takes two more flights.
The lateness of a relay's first answer is now added to the wait for its later ones, up to 10 s in all.

**The record.** Each decision to pay leaves one line, with no address, key or date: the reason, attempts, controls, the portal's fact, and the time lost and drops. It is `evidence` in the client's status, and in Varnia's history of moves.

**Cost.** A blocked client that is starved stays on the lifeline until 5 s after that ends, or for 5 minutes. One stall of 0.5 s begins the 5 s again. So does one unsent datagram, if the relay is on UDP. Only Linux counts drops.

**Tests.** Three promises of the random worlds: "nor on a machine that is starved", which catches a client that ignores the meter, "nor for a relay that is starved" and "a starved machine is held no longer than the bound". `TestAStarvedClientPaysOnlyOnceItRunsProperlyAndSaysWhy` runs the real driver, and `TestAPathThatIsOnlyLateCostsNoVoucher` a whole network.
The relay in `TestAStarvedRelayCostsNoVoucher` now reports as the shipped one does. One that lost packets and reported only a lack of room cost a voucher in 1 world of 250.
