# 4003: A restore in mid-amendment split the members

**Found by** a model that tested the core.

**How it showed.** Two members signed the restore and two the amendment, for ever.

**Cause.** The command asked only gateways for drafts. Members heard of those at portals after others had signed.

**Fix.** Every operator's command counts the drafts in the portals' checkpoints too, before it signs.

**Cost.** Every operator waits for the portals, up to 20 s. Drafts at a portal that is down during the command, and nowhere else, can still split them.

**Tests.** `TestARestoreHearsOfAnAmendmentThatOnlyPortalsHave`. See also [4800](../4800-whole-needs-a-proof.md).
