# 4103: `update` showed addresses to gateways (with 4375)

**Found by** a model that tested as a volunteer. The threat model admitted 4375, and the case of a proxy was found while mending these.

**How it showed.** A volunteer stopped their relay and ran `hopscotch update`, as its log said. That asked a gateway, from the relay's address. A portal that withheld a part made a client do the same. By reading, so did `update` for a stopped client that had used `--proxy`.

**Cause.** A direct way was what followed any other's failure.

**Fix.** With no running client, a direct request needs a wallet in that folder or a link that was typed. It is refused beside a relay's folder with no wallet, and after a run with `--proxy` or `--bind`, unless that is given again. A client that has had a hidden way during an update uses no direct one unless it is too old, or the person presses a button that says who will see what. The advice names `--dir`.

**Tests.** `TestUpdateAsksNoGatewayThatDoesNotKnowTheAddress`, `TestAPortalThatClosesTheHiddenWaysDoesNotOpenTheDirectOnes`, `TestAClientLooksOnlyInSecretAndInstallsOnlyOnRequest`. The last expected the leak, and now forbids it.

**Cost.** One more step for someone whose portal lacks the release and reaches no gateway. A relay with a folder of its own cannot be seen, so a typed link still shows its address.
