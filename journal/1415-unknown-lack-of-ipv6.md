# 1415: A client that cannot tell that it lacks IPv6 may be given it

**Found by.** A model's reading of what the journal and docs admit.

**Shown.** A client whose app dials only IPv4 does not ask to avoid IPv6.

**Still open.** Asking always would keep every user of a proxy from such relays. No fix was tried.

**Test.** `TestAClientWhoseAppDialsOnlyIPv4SaysSo`, marked.
