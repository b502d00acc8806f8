# 681: One replica spreads a replaced relay's lease (open)

This is what is left of [bug 168](668-a-replaced-relay-registers.md). `TestBugOneReplicaSpreadsAReplacedRelaysLease` shows it.

**Found by** someone unnamed. Who found it was not recorded.

A replaced relay returns through a portal that has lost the council. Six replicas refuse its write. The seventh has missed the successor, or is hostile, and takes it. The record is genuine, so repair copies it to the rest and clients accept it.
The home then shows two working relays (P5). With honest replicas that ends once the successor has been the last to renew, and the stray lease has run out. A hostile one can keep it up until the portal hears the council.

**Tried.** Refusing at the replicas, which is 168's fix. They cannot refuse it in repair too: it may be a lease that was saved, which must be found until it ends.

**Left to try.** The relay could ask a majority whether it has been replaced before it lets anyone see a signed record. That adds a round to each renewal after a failover without the council, and must work with older nodes.
