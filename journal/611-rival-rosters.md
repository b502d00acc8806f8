# 611: A roster that no gateway holds can get a rival (open)

**How it shows.** An amendment passes, and the council is lost before any gateway has fetched it. The restore signs another roster of that version. Whoever has the first cannot follow the second.

**Cause.** Members publish a roster at once, and a restore recalls only what gateways have. Only directories have [drafts](526-drafts-of-directories.md).

**What could be done.** Members could wait to ratify until gateways have saved a draft of the roster. A restore would then have to finish that amendment before it begins its era, without a ledger, and perhaps without the keys that were dealt for it. That has not been built.
Until it is, operators who restore soon after an amendment should look for it in the `network.json` of every member, portal and node, and give the newest to `restore`.

**Test.** `TestBugARestoreGivesARosterARival`, marked as open.
