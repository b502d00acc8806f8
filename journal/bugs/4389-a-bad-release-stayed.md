# 4389: A release that panicked or hung kept relays down (with 4390, 4306 and 4357)

**Found by** models that tested what the guides admit, and plain use.

| bug | how it showed | cause |
|---|---|---|
| 4389 | Three relays of three stayed down after a release that panicked or hung. The old file, put back by hand, installed it again | The new version undid itself, and only after returning an error |
| 4390 | A port that was held for 1 s kept a relay on the old release for good. With no hard links, a kill left no program under its name | Any error was the release's, and was final. The name was moved away before the new file took it |
| 4306 | Two updates while offline deleted the only version that had worked | Installing removed earlier versions, with no proof |
| 4357 | By reading: the old version might not read what the failed one had written | Nothing was kept |

**Fix.** [4920](../4920-the-old-version-keeps-the-name.md).

**Tests.** `TestAnUpdateOutlastsAKillOrAFailedWriteAtEveryStep` and `TestOnlyAVersionThatProvesItselfGetsTheName`. On real processes, `TestARelayGoesBackFromReleasesThatPanicOrHangAndTakesTheMendedOne`, `TestAClientGoesBackAfterAKillAndKeepsItsWalletFromAVersionThatRewritesIt` and `TestAReleaseOfRevision4UpdatesItselfToThisOne`.
The first of those replaces `TestARelayGoesBackFromAReleaseThatFailsAsItStarts`, whose fault was a file of flags that changed, which a restart no longer reads.

**Cost.** The watching process has 17 MB resident, of which 3 MB are its own. During a trial `hopscotch version` takes 20 ms, and not 11 (50 runs each, on a busy machine). A download through a relay that updated itself stood still for 1.0 s, as before (one run).
