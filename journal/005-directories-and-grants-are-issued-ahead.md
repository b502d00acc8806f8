# Directories and grants are issued ahead

**Problem.** Lookups and renewals must go on for 72 hours with no council, and everyone must agree on where a region is.

**Options for directories.** Reasoned, not measured: the first fails a promise.
- *Roll forward.* If there is no directory for an epoch, reuse the last list with a hashed beacon. Node lists stay fresh.
  But nobody can tell "there is none" from "I have not been shown it". A directory that is signed just before the council
  falls, and surfaces later, moves a region in mid-epoch: saved registrations vanish (P1), and a home has two regions (P3).
- *Issue 13 epochs ahead.* There is one directory for each epoch, or none.

**Choice.** Issue ahead. **Cost:** a list is three days old when it is used. If nodes left as fast as relays do, 20% a
day, half of each row would be gone, and about half of all lookups would lack a majority. People would still connect,
since one copy of a registration is enough for that, but P1 would cover far fewer writes. So nodes serve a probation of
uptime. Beacons are also public three days early, which gives an attacker time to plan a flood, though only on rows of
homes that it already belongs to.

**Grants.** The first idea was to grant each future seat once, like a present one. Then a relay that dies keeps a seat in
13 epochs to come. A home loses 0.7 relays in that time, so 3.6% of homes (Poisson, three or more) would have no seat left.
Instead a grant carries a *term*. Until an epoch's handover begins, its seats may be granted again under a higher term.
Replicas and clients keep one relay for each seat, the highest term. Portals hold the grants for later epochs, hand a relay
only the present and the next, and drop them before they report it gone, so a superseded grant is never used.

**What is left.** A portal restored from an old disk while the council is down can hand a returning relay a superseded
grant. Honest replicas keep the successor, and the relay was that home's own.

**Later.** Terms were not enough: see [100](100-a-seat-is-never-taken-back-unasked.md), which replaces this rule for grants.
