# 3022: One share for each device

A household has one session, and so one line, 256 connections and one allowance at the lifeline.

## The line

The test has a line of 2 MB/s with a round trip of 100 ms. One phone has 100 downloads, and the computer and another phone have one each. These are shares of the line. The first two rows are one run each.

| | the 100 are read: their phone, the computer, the other | they are left unread: the computer, the other |
|---|---|---|
| streams take turns, as before | 56%, **0%, 0%** | **7%, 7%** |
| groups take turns, and borrow no more than they leave | 54%, 6%, 6% | 45%, 45% |
| and a group with eight streams waiting has none go first | 24%, 24%, 24%; in seven more runs 16 to 29% each, always within a point of one another | 30 to 37% each |

**I first meant to do it in the client,** by reading a greedy device's streams slowly. On paper that fails twice. The client cannot tell a slow site from a starved one. And streams that are read slowly fill the session's shared 8 MiB, which leaves every other 16 KiB a round trip: that is the 7% above.
The portal chooses what is sent, so it must know. An open frame had a value to spare. The price is that the portal learns which connections are one device's.

**The second row surprised me.** A group's queue is divided among its streams, so each of 100 had only 2 KiB waiting. That is the mark of a call or a request, and they all went first.

Group 0 is treated as before, so nothing changes for a client with no household. The line was only 50 to 87% used with 100 downloads, and 56% before. I did not find why.
Several devices that stall in turn each take half of what is left, so five of them can still slow the rest.

## Connections

Fixed shares would leave each of 16 devices 12, too few for a page. Shares without eviction suit places that are soon given back, and phones keep connections for hours. So the devices use the servers' `quota`: 192 together, and the one with most gives way.
A device's idle flows go before its own new ones are refused, since a browser leaves a UDP flow behind for each site. TCP counts as idle only after two minutes, so a block does not make it so.

At first a full table refused at once. The test above then lost a connection to places that were just ending, so one now waits for up to a second.

## The lifeline

One video would use the week's 128 MB in about eight minutes. A fixed 64 MB for the devices would be wrong wherever an operator sets another allowance. So a device may take what is left, divided by the number of devices, by the lifeline's own count. Sixteen that are greedy in turn leave over a third.

That charges only what a device reads. One that opens downloads and drops them, or sends tiny datagrams, costs the lifeline far more. So all stop at the last quarter of the most that was seen to be left. Such a device can stop the other devices, but not the computer.
A restart forgets both figures, which gives the devices a share of what is left again. Keeping them would put a record of use on the disk.
