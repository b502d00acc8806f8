# 1313: Tor behind a login

An independent model's test with other programs found it. Behind a proxy with a login, Tor offers a password that it cannot give, and the SOCKS port chooses that.

**Open.** A fix was drafted but not tested: choose no password if none is needed.

**Test.** `TestNoPasswordIsAskedForIfNoneIsNeeded`.
