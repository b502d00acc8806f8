# A lost carrier and a frozen line

The two events leave some things open. In each we took the reading that is harder for us.

| question | our reading | why |
|---|---|---|
| Does TCP's handshake complete on a blocked carrier? | yes | A SYN shows no carrier, so the border must wait for the first packet. It also misleads the client, to which the relay seems to be there |
| How are carriers told apart? | UDP, a TLS hello, or other TCP | The border holds no keys. Gateways are spared, as from all blocks |
| Are open connections spared? | no, by either event | |
| Which 16 KB? | 16,000 bytes, both ways together | Handshakes and padding count |
| Is it a mistake to leave a blocked carrier? | no | The relay is blocked for that client |
| Is it a mistake to leave because the line is frozen? | yes | The next relay freezes too |
| Is a relay that some cannot reach still sound? | yes | So retiring it counts against us |
| Who is stranded? | whoever's line lets through none of their home's relays | |
| What do they excuse? | a freeze excuses waiting, while it lasts. A lost carrier excuses nothing while some relay has another | |

Any other fault on a client excuses that client's stalls and waits altogether. Had these two been logged like the rest, the checker would have passed a
client that never connected again. So it keeps them apart.

**Measured** in the trials `lost-carrier-small` and `frozen-lines-small`, once each, before the client knew of either event and after:

| | rehops | of them mistaken | most vouchers, one person | most relays, one person | sound relays retired |
|---|---|---|---|---|---|
| the commonest carrier lost for 40%, 100 relays | 159 | 0 | 3 | 4 | 14 |
| the same, after | 148 | 0 | 1 | 2 | 0 |
| all lines frozen for 100 s, 60 relays, the old carrier | 950 | 950 | 7 | 8 | 34 |
| the same, after, on `tcp` and `udp` | 0 | 0 | 0 | 1 | 0 |

**A limit.** On a slow and lossy line the 200 KB can take half a minute by themselves (journal 175), and near the worst of our lines a minute, which the checker
would take for someone left waiting. So a random schedule has slow lines or a freeze, and not both.
