# 3145: Strangers kept a release from the servers

**Found by** [a review of updates](3140-trying-to-break-updates.md), which left it open.

**How it showed.** Eight addresses in eight networks took a gateway's whole budget, so a portal had at most 4 parts of 18 after 45 minutes. Nobody could then update through it.

**Cause.** A gateway could not tell a portal from a stranger.

**Fix.** A portal, lifeline or gateway signs each request, and listed servers share a second budget, which does not stand aside for a wave. The review had two objections. Every released gateway ignores bytes after an `Ask`, so the protocol that must not change has not. And a portal already signs from its egress when it collects calls, though only if the roster has STUN servers.

**Tests.** `TestAPortalCopiesAReleaseFromAGatewayThatStrangersFlood` has lost its mark, and now goes through the gateway's own door. `TestOnlyAListedServersOwnRequestToThisGatewaySpendsTheServersBudget`.

**Cost.** A quarter more on a gateway's greatest bill for releases, and 96 bytes and a signature for each piece. A gateway from before gateways had keys signs in vain. A flood that fills the door itself still delays servers.
