# An identity before its relays

**Result.** A new identity goes into the wallet before its registrations are opened. Newcomers no longer crash beside a deaf or hostile member.

**Problem.** A registration that is sealed to a member whose key the client lacks causes a check-in, which adds keys to the wallet's identity.
A newcomer had none yet, and panicked. Someone who was moving had the old one, so the keys were fetched and then thrown away.

**Choice.** A test for nil would have stopped the panic and kept the second fault. Changing the order mends both. The other uses of the identity, the runner and
the offered voucher in `seeker` and `errand` were read for the same mistake, and none was found.

**Wrong guess.** The first two trials passed on the old code. A deaf or hostile member is not enough: the relay and the newcomer must hear from different
sets of three. So in `newcomers-deaf-member` the deaf member changes every 9 s, and in `newcomers-hostile-member` an honest one is slow. Both then
ended the old clients' process with the panic.
