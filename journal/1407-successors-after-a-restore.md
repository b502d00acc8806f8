# 1407: a restored home never got a successor

**Found by** an independent model's review of the code and of this journal.

**How it showed.** After a restore, every user paid when their relay died, even months later.

**Cause.** The lost history may have granted any free seat, so none was ever given again. But grants are signed only 13 epochs ahead.

**Fix.** Fifteen changes of epoch after the restore, a home whose relay still serves becomes an ordinary one. One of those allows for the step from the backup's time to the present. For a restore by the last release they count from the change of rules.

**Cost.** If a relay was replaced in the lost history and then came back, its people may know that successor, and can now be given another when it dies. That is one relay for each such replacement, and promises.md already counts those apart.

**What remains, and was not built.** A home whose relay dies sooner gets none: any seat might be a sixth, against P3, and its people will have moved before that has passed. Identities since the backup are lost. Their owners hold vouchers, but a spent voucher looks like a spare one, so honouring them would give a censor a second home for each puzzle. To tell them apart, the witnesses would have to save each redemption, and not only a checkpoint.

**Tests.** `TestARestoredHomeGetsASuccessorOnceTheLostGrantsHaveRunOut` and `TestARestoredHomeGivesNoSeatThatTheLostHistoryMayHaveGranted`. `TestNobodyPaysForARelayThatDiesSoonAfterARestore` is marked.
