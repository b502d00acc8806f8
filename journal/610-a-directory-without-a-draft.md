# 610: A directory that no honest gateway holds can get a rival (open)

**How it shows.** A directory is signed though no honest gateway has its [draft](526-drafts-of-directories.md). If the council is lost before one has fetched it, a restore certifies another for that epoch.

**Cause.** Members do not wait for gateways in a network's first epoch, after an epoch without a directory, or for the present epoch and the next. And after an eighth of an epoch they make do with one gateway, which may be hostile.

**What was tried.** Without the first three exceptions the test passes, but `TestFoundingOutlastsAMuteGateway` fails. A network that has lost its gateways would also issue no grants after three days, and so cut off those who are connected.
Not tried: a restore could leave the present epoch and the next without a directory if no gateway has one, at the cost of up to twelve hours of lookups.

**Test.** `TestBugADirectoryIsSignedThoughNoGatewayHasItsDraft`, marked as open. It does not play the hostile gateway.
