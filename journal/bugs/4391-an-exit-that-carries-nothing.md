# 4391: an exit that carried nothing said `ok`, and kept its people

**Found by** a model that tried the journal's admitted faults on real processes. [2820](../2820-what-an-exit-knows.md) had closed this with a warning.

**How it showed.** Three people got no page in 429 tries over 12 minutes, from an exit that completed handshakes and passed no data. It was the same for one that reached only a site which every device polled.

**Cause.** A connection that opened counted as service, for a user's vote, for the controls, and for the sites that had worked. And one site served a user.

**Fix.** Only bytes that came back count, in all three. A user's vote goes by their distinct sites, and one that has answered before counts twice when it fails. Controls send the first words of TLS or HTTP. If a control has ever answered, most of the sites that worked must still do so, and not a quarter.

**Cost.** Controls now send bytes, and a small portal runs them more often, since a user with two dead sites and one live one is unserved. The portal holds a keyed hash of up to 16 sites for each user, for 10 to 20 s. An exit with no sibling can only say that it is dead.

**Tests.** `TestAnExitThatConnectsAndCarriesNothingIsDead` and `TestAnExitThatKeepsOneSiteIsDead`. The other tests' sites now answer. `TestOnlySitesAnswersShowThatAnExitWorks` no longer demands that a mute exit run no control.
