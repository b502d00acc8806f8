# 4431: Straining portals steered people

**Found by** a model that tried to break the steering: see [3490](../3490-breaking-prepared-homes-and-strain.md). A censor with relays at one portal, and a flood at others, got up to four times its share of new homes.

**Cause.** The council put a strained portal's relays and open homes last. Any rule that picks another relay for something that a censor can bring about lets it pick.

**Fix.** From revision 5 strain changes no draw. The relay moves instead: a strained portal already hands a sibling, at once, each relay that people ask about and that it cannot vouch for. The old rule stays only so that revision 4's blocks replay.

**Cost: not measured.** Whoever is sent to a strained portal's relay now waits for that handover. [3310](../3310-a-slow-portal.md) saw the median wait behind one slow portal of three fall from about 19 s to 11 with steering and handing over together, and inferred that steering did most of that. So it may go back. Three pairs of runs of `slow-portal.toml` were made on three cores of an overloaded machine, and under both rules hardly anyone had a relay in 30 s, so they show nothing.

A portal that is so starved that it stalls counts as silent, and people still go elsewhere while that lasts.

**Test.** `TestStrainSteersNobody`. The two tests of the old bound now run under revision 4's rules.
