# 4373: A network that named no release took any

**Found by** a model that read the threat model. [4921](../4921-the-council-names-the-release.md) protected a network only from its first naming, and a new one names none.

**How it showed.** With a stolen release key and one gateway, a relay with `--auto-update` installed the thief's code, and users were offered it. Even after a naming, so did `update LINK` where no client had connected, and a relay whose only portal left the rosters out.

**Cause.** "The roster names nothing" was taken for "anything goes".

**Fix.** A program takes from the network only what is named. A file is still the person's own choice. `update` first fetches the rosters if no client is running, from the link's gateways if it is given one, so an old wallet or none does not stop it.

The objection in 4921 was that an operator who forgets the amendment strands their users. That can be mended at any time, since programs that are too old still read rosters. And now each server that holds an unnamed release warns at `/healthz`, and `publish` says what is lacking.

**Cost.** Every release needs an amendment. `update` waits up to 20 s longer if the gateways are blocked. A test or script that only publishes no longer sees an update, so ours now name the release too.

**Left.** Programs of revision 4 ignore the council. Servers still copy an unnamed release for them, since a member of that revision cannot name one.

**Tests.** `TestAStolenKeyInstallsNothingWhereTheCouncilHasNamedNoRelease`, whose earlier form was marked. `TestAStolenKeyAndAGatewayInstallNothingOnceTheCouncilNamesARelease` has `update LINK`.
