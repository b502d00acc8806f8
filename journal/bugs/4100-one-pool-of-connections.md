# 4100: One pool of connections

**Found by** a model that tried the household on real processes. Also 4107, and [3160](3160-trying-to-break-the-household-and-the-browser.md).

## 4100

**How it showed.** Beside 70 connections of the computer's, one phone took 186. A second phone got none, nor did the computer.

**Cause.** The devices gave way only within their own 192. The portal's 256 came first, and take nothing back.

**Fix.** One pool of 248, in which the computer is an owner like any other. Eight are left for the client's own streams. A stream that makes room is reset before the new one opens, so the portal sees them in that order.
The pool looks at streams from outside, through a count in the mux. Wrapping the computer's streams, as the phones' are, would have put a layer into every user's transfers. With no device nothing is claimed or evicted.

**Cost.** With devices, the computer has 248 at most, and can lose a connection to a phone that has fewer. Each dial then looks at every open stream.

**Tests.** `TestTheMachineAndItsDevicesShareOnePool`, `TestAPhoneThatTakesAllItCanLeavesConnectionsToTheOthers`.

## 4107

The quarter was of the most that this run had seen, and only while a device asked. Of 16 MB, two restarts left none. That figure is now noted each second, and saved with the devices until the lifeline's week must be over. Having the lifeline tell it would have been exact, but changes its protocol. The price is one date on the disk, to the day. `TestARestartLeavesTheLastQuarterToTheMachine`.

## 3160

The gate counted packets into wireguard-go, which does not tell when it drops one. We had thought that only a fork could know. But it uses its buffers again, and hands them to us. So a packet's buffer is tagged in its last byte, and a buffer that comes back with the tag has left. That also replaces the check for strangers' packets.

| 30 MB echoed, three runs each, on loopback | calm | beside 40,000 keep-alives a second, for 20 s at most |
|---|---|---|
| 259a0610 | 0.74 to 0.95 s | 20 to 28 s |
| now | 0.68 to 0.71 s | 0.63 to 0.76 s |

The marked test demanded that 64 keep-alives be uncounted at once. They now are when their buffers are next used, so `TestADevicesEmptyPacketsDoNotHoldTheGate` sends that burst 100 times, and demands that the gate stall at most half as often as if it counted them all.

## What it all costs

`TestTimeAHousehold`, in turn with 259a0610, three runs each on two busy cores. It includes [4302](4302-wireguard-on-a-strangers-network.md)'s looks at the network. These are seconds of the client's processors, since the wall's times varied up to fivefold.

| | 259a0610 | now |
|---|---|---|
| the computer, 1,000 connections in turn | 0.61 to 0.74 | 0.52 to 0.78 |
| a phone, the same | 1.26 to 1.48 | 1.18 to 1.38 |
| a phone, 300 MB down | 3.0 to 3.5 | 3.4 to 3.6 |
| a phone, 300 MB up | 3.6 to 3.9 | 3.5 to 4.1 |
