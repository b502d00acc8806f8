# 627: A lying portal and one gateway stop lookups while the council is down

**Open.** It is what remains of [598](598-a-portal-only-prolongs-a-span.md). A connected client's clocks are right, and have not jumped. Its portal says that it is a year later, which prolongs its span.
Until the council is back, each lookup then needs every gateway's time ([597](597-every-gateway-or-none.md)). So one gateway that lies, is down or is blocked has it refused. No wrong answer is given.

**Why it stays.** The run looks the same as one in which the machine was paused, the portal is honest, and the replicas and the other gateways replay the past. To answer would widen [bug 88](588-behind-and-eclipsed.md).
Letting other operators' portals outvote the liar was not tried.

**Test.** `TestBugAPortalAndAGatewayStopLookups`, which is expected to fail.
