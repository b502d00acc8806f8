# 1266: Connected after closing

An independent model's test of the client found it. A closed client says that it is connected.

**Open.** Close leaves the last status. A fix was drafted but not tested: report Idle.

**Test.** `TestAStoppedPhoneDoesNotSayThatItIsConnected`.
