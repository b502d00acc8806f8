# 2151: `standalone` prints a dead link for volunteers

**Found by** an independent model's test of the operator's tools, on real processes.

**How it showed.** `standalone` says that it is ready, and prints a dead link for volunteers, after its portal is retired or its enroller's port is edited.

**Cause,** by reading. The link is made from `members.json`.

**Fix.** The link is made from `portal.conf` and the newest roster that any role holds. A server with no portal, or a removed one, prints none and says where to make one. If `enroller` and `advertise-enroller` have different ports, the link has both: a router may translate one, or the operator may have edited only one. Dialling them to find out was rejected, since many routers do not lead a machine to its own public address.

**Tests.** `TestStandalonesLinkFollowsItsEnroller`, `TestStandaloneLetsARemovedPortalRest`.
