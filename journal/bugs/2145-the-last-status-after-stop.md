# 2145: A listener is not told of `Stop`

**Found by** an independent model's test of the clients, on real processes.

**How it showed.** After `mobile.Stop`, the listener's last status is still "Connected.", and `Status` says that it is contacting the network.

**Cause,** by reading. Notices end before the client is closed, and an idle client is worded as one that is starting.

**Fix.** From the start of `Stop` the status is "stopped", and the listener's goroutine ends only once it has delivered that. `Stop` still does not wait for it, since the listener may be its caller.

**Test.** `TestAPhoneThatIsStoppedSaysSo`.
