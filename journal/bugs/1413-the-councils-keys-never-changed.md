# 1413: the council's keys never changed

**Found** by a model that read the code: see [1601](1601-what-the-council-still-gets-wrong.md). A copy of a standalone's disk opened every registration, however far the network had since grown.

**Cause.** A change of members only dealt the same two keys again. Beside that, a relay sealed every address that it ever had for one home under one secret, so whoever had opened one registration could follow it to the next address with no key.

**Fix.** The members draw new keys after each change, which serve from the first epoch that has no grants yet. [Entry 5520](../5520-new-keys-for-new-members.md) has the design. The relay's secret follows from its address too.

**Tests.** On real processes, `TestAnOldDiskOfAGrownStandaloneOpensNoNewRegistration` grows a standalone to two members and then four. The old disk opens the registration before, and none from the stated epoch. It also found that a client in its first run saved no key that it had fetched.
`TestANetworkThatGrewUnderRevision4DrawsNewKeysAtItsUpgrade` does so with the programs of 259a0610. That release's client kept its relay, then asked three times to pay for a successor that it could not open, and spent nothing. It says only that the council is busy, so `/healthz` asks operators for `--min-revision 5`.
On the fake clock: `TestNewKeysCostNobodyAHomeARelayOrAVoucher`, `TestNewKeysAreDrawnThroughCrashes`, `TestAnEscrowOpensAfterTheKeysHaveChanged`, `TestARestoreKeepsTheNewKeys` and `TestARestoreThatLosesTheNewKeysDrawsOthers`. In the state: `TestAPastCouncilCannotSignForThePresentOne`, which was marked, and the rest of `keys_test.go`.
`TestAmendmentCannotRedrawABeacon` lost no assertion: it ends before any new key is drawn.

**Cost.** None in a network whose members have never changed. In any other, each online client asks the members one question an epoch, and makes one more request for each change. Entry 5520 lists the rest.
