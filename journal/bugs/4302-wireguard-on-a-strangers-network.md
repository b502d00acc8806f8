# 4302: WireGuard on a stranger's network

**Found by** models that tried the household on real processes. Also 4104 and 4304.

**How it showed.** A computer moved to another network that gave it the same address, and sent 3 handshakes and 6 packets of data to whoever had the phone's. And with a cable beside the wifi, its phones got nothing.

**Cause.** A device's endpoint was two addresses, and outlived its socket. The socket was tied to one interface, but Linux answers ARP for each address on all.

**Fix.** An endpoint is now the socket and the network that it was heard by, and leads nowhere once either has gone. A socket hears on each interface that has its prefix, and answers by the one that the device came by.

Closing the socket was not enough. A laptop sleeps at home and wakes elsewhere with the same interface, mask and address, and the look once a second sees no change. So a network includes its *stay*: on Linux the interface's count of changes of carrier, and when the address was made. The kernel keeps both while the process is frozen. Sending looks again if the last look is 200 ms old by the wall clock. Elsewhere a gap of 3 s between looks counts as a new stay, which was only compiled.

| other option | why not |
|---|---|
| Send only soon after hearing the device | An idle phone would get no messages |
| Compare the neighbour's hardware address | The entry is often missing, and filling it takes a packet. It would catch a change that keeps the link up, which this does not |

**Cost.** After the wifi drops, a phone that only downloads waits for its own handshake, up to 15 s, where it took about one. An idle one gets nothing until it next sends.

**Tests.** `TestNothingIsSentToADeviceThatWasLastHeardOnAnotherNetwork`, `TestWireGuardIsNotSentToAStrangerWhoHasAPhonesAddress`, `TestAPhoneIsCarriedWhicheverOfTwoInterfacesItsPacketsComeBy`. The three scripts that showed these pass.
