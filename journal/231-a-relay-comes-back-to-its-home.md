# A relay comes back to its home

**Result.** Seating was wrong, and the model's check was right. `scenarios/model/calm/crowded-networks.toml` broke P5 59 times in 47,421 checks, and now does so
in none of 47,623.

**Problem.** A relay that was away for over a probation lost its place in a full /16, and was refused when it returned. It then counted as gone while it
was well, so when its successor left, the home got a third relay. We printed the old relay's state at each violation. For example, relay 1000 was refused
at 46 h, and its home was given relay 10810 at 54 h. In 58 cases the old relay's last report had been refused as crowded, and a home still held it. In the other it was in
the reserve, held by no home, which is where a relay ends up that is refused until it is forgotten.

The model does not offer a refused relay again, as a portal does each minute. That is not the cause: in 41 cases there was still no place at the moment of the violation.

**Choice.** A relay that a home holds may always return. So may one that has not lost its place, though the network is now over its limit. This gives a
censor little: a network's chance in a draw does not depend on how many relays it has, and a second key at an address that a home knows is only a spare.

**Rejected.** Keeping the *address* for as long as a home holds its relay would leave one relay at an address without exception. It was written, and three tests
showed its cost: a volunteer who changes carrier or loses a key would be locked out for a week, and in a tiny network that may be the only relay. It was not kept.

**Left.** A relay that is really away for over a week is forgotten, and counts as secret if it returns.
