# 487: A test that killed replicas too soon

`TestLookupsNeedAMajorityOfReplicas` failed once at 5d4fb90a. With three of seven replicas killed, a lookup was refused. That was under half a second after the new network's first client had connected.

A lookup finds a registration as soon as one of the replicas that it asks has it. The test took that for saved, and killed three. If those were all that had it, four are left to say "none", which takes five.
P1 promises nothing for a registration that is not saved, so the test was wrong. In 4 of 62 starts, fewer than four replicas had it at that point. None of those had all its holders among the three, so the failure itself was not reproduced, and its cause is inferred.

The test now waits until a majority hold the registration, and no longer. Its checks are unchanged. A second reader found it as strict.
