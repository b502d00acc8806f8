# 1234: a line that dropped showed a relay to more portals

**Found** by an independent model's test of the guards on who may learn what. After ten drops, 9 of 12 relays had dialled 5 to 8 portals.

**Cause.** A failover went round all the enrollers, and the one being dialled as the line returned saw the relay.

**Fix.** A relay dials only its circle: its present portal and its first three. It dials the next in rank with one SYN, just after the circle has failed a last call, and only after twenty times what that call takes, or if the circle answers but will not have it. Asking a STUN server or a gateway whether the line works would show the relay to those.

**Cost.** With the whole circle killed, an idle relay moved in 0.8 s. With it silent, that took 32 s (one simulated run each). Silent portals look like a dead line, so a drop of over 15 s can still end just in that moment: by calculation, at most one in twenty, and fewer as it lasts longer.

**Test.** `TestALineThatDropsShowsItsRelayToNoMorePortals`, `TestARelayWhoseOwnPortalsAreDownGoesToOneMore`.

**Fixed only in part.** An independent model's test of the fix still had a relay show its address to every portal: when all portals restarted together, and with a wrong `--advertise` or a firewall that rejects the ingresses. It also found that the fix causes bug 1641: if two of three enrollers cannot call back, the third is never asked. No test shows these yet.
