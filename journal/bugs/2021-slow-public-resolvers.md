# 2021: No public resolver answered on a slow line

**Found by** an independent model's test of the clients, on real processes.

**How it showed.** With DNS poisoned, a stale address in the link and a round trip of 1.4 s, a newcomer never got in, against D79. With two of the three resolvers blocked, every dial waited 8 s, and `doctor` said that a sound council was busy or down.

**Cause.** Each resolver was given up after 4 s, which is under three such round trips, and each dial began with the first. The doctor counted reaching a gateway in the council's 8 s.

**Fix.** After 4 s the next resolver is asked as well, and all may answer within the dial's 15 s. The one that answered last comes first, until the program ends. The doctor keeps to a resolver that has worked, and reaches a gateway before the council's time begins.

**Rerun,** once each on real processes. The newcomer was online in 21 s, where it had not been in 150 s. With two resolvers blocked, the doctor found the council sound.

**Cost.** With all three silent, that way fails after 15 s and not 12. No resolver is asked sooner than before.

**Tests.** `TestASlowPublicResolverIsWaitedFor`, `TestThePublicResolverThatAnsweredIsAskedFirstAndAlone`.
