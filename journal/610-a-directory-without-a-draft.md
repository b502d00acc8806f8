# 610: A directory that no honest gateway holds can get a rival (narrowed)

**How it showed.** A directory was signed though no gateway had its [draft](526-drafts-of-directories.md). Had the council been lost before one fetched it, a restore would have certified another for that epoch.

**Found by** an attack on the fix of [bug 26](526-drafts-of-directories.md).

**Cause.** Members did not wait for gateways in a network's first epoch, after an epoch without a directory, or for the present epoch and the next.

**Fix.** Those exceptions are gone: no directory is signed until a gateway has its draft. In those cases the other gateways are awaited for five seconds, and not for an eighth of an epoch.

**Test.** `TestBugADirectoryIsSignedThoughNoGatewayHasItsDraft`. `TestFoundingOutlastsAMuteGateway` demanded a directory while the only gateway was mute, which is this bug. It now has a second gateway.

**Cost.** A founding, and the first directories after a long stop, take about two seconds more. If members reach no gateway for three days, the directories run out, and with them the grants of those who are connected. Their `/healthz` says so ten minutes after the first draft is held up.

**What remains,** as `TestBugAHostileGatewayAloneHoldsADraft` shows. While every honest gateway is out of reach, members make do with a hostile one. That holds for [rosters](611-rival-rosters.md) and [new eras](642-a-lost-declaration.md) too.

No fix exists while one gateway must be enough. In the first run gateway G is honest and the other is down for three days, so the directory must be signed. In the second G is hostile and the other is cut off, and the members hear the same.
The council is then lost, and G denies the draft. A restore now hears just what it would if the council had been lost before it drew that directory, when it must issue one. It could only leave every epoch that it cannot recall without lookups, up to three days of them after each restore.

**Attacked.** The argument is about a trade, not an impossibility. Members make do with one gateway after an eighth of an epoch, long before the three days that force it, and a gateway of the older version, which keeps nothing, counts as that one.
