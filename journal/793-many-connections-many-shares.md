# 793: Bug 293, many connections get more than one share of a relay's rate (open)

**How it showed.** A relay's meter, at `200KB`, had 14 connections from one address and ten users elsewhere. By address each should have 18 kB/s, and the ten got 14 (D54).
With enough connections and a flood of handshakes, one address takes three quarters of the rate and its share of the rest. At the default cap that takes about 600 connections.
Others keep the least share of 4 KiB/s, so they are slowed, but do not pay.

**Found by** a reader of the cost of [bug 256](756-neighbours-split-one-share.md)'s fix, which caused it. That fix is kept, since a wasted voucher is worse.

**Cause.** The least share is for each connection, and the promise is of equal shares by address.

**Two runs.** In one, 14 people behind one provider's address download from a relay that also has ten other users. In the other, one Sybil there opens 14 connections.
A relay knows only addresses, and gets the same bytes in both. The first run needs over 2 kB/s for each connection, or those people pay to leave (D18). The second allows 1.3 kB/s.

**Test.** `TestBugManyConnectionsGetMoreThanOneShare`, which is expected to fail.

**Left to try.** The argument does not cover the size of the excess. A group has its least shares as well as its turn at the rest, and could be charged for the first in the second.
A bound on least shares for each address would not help: a Sybil would use a few addresses, and neighbours would pay.
