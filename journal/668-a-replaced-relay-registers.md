# 668: A replaced relay registers beside its successor (open)

**How it shows.** A relay is cut off, found gone and replaced. It comes back through a sibling portal that cannot reach the council, and renews under the grant that it kept. All are honest. Whoever joins the home then learns two working relays (P5),
until that portal hears the council or the relay's grants run out. `TestBugAReplacedRelayRegistersBesideItsSuccessor` shows it.

**Cause.** A portal that is alone must carry any grant, or relays could not fail over while the council is down. It and the relay cannot tell that from a partition. Only the replicas see the successor.

No answer is wrong: both leases are genuine, and P3's bound holds. A hostile relay can do this without a portal, but reveals only its own address, which it can publish anyway.

**Left to try.** A relay could mark the writes that no council has confirmed, and replicas refuse those where another seat has a higher term and a later record. That was not built. Keeping only the highest term is no fix:
a first relay that is put back in service has the lower one, and a saved lease must be found until it ends.
