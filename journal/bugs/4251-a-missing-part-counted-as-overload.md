# 4251: a missing part counted as overload

**Found** by a model that tested gateways. Twenty bytes every 5 s stopped all updates, and kept `/healthz` at `ok` while the gateway was cut off.

**Cause.** A last part whose others are lost was refused by the function that the gate uses, which reports shedding. Releases and three health checks take that for a wave.

**Fix.** Only the gate's own refusals are reported, and not a request whose sender has given up. The hint stays. A real flood still holds updates up (bug 3145). It costs nothing.

**Test.** `TestAMissingPartIsNoSignOfOverload`. The first case passes on real processes.
