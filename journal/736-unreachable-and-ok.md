# 736: Bug 236, a server that nobody can reach says `ok` (open for gateways)

**How it showed.** A firewall closed one member's request port. With another member dead, no newcomer got an identity, and every live server said `ok`. So did a gateway that listened on the wrong port.

**Found by** a tester of the operator's tools.

**Cause.** Health looked only at what a server can reach, and never at who can reach it.

**Fix, for members.** Every portal polls every member twice a second. A member that has had no signed poll for 30 s now says so. `TestBugAMemberThatNoPortalReachesSaysOK` shows it.

**Cost.** Every member is unhealthy while all portals are down, when no newcomer can get a home either. A member still says `ok` for its first 30 s, and if only the gateways cannot reach it.

**Why it is open for gateways.** `TestBugAGatewayOnTheWrongPortSaysOK` is expected to fail. These were weighed, and none was built:

- A gateway could call its own listed address. But one behind a front does not know which entry is its own, and one behind NAT often cannot reach itself.
- It could complain when no member has made a deposit lately. But earlier members make none, nor does a stalled council, nor any before the gateway is listed. Counting only under the second rules, while the council decides blocks, is the fix to try.

The members' `/healthz` does name such a gateway, once it has held up a directory.

**Attacked.** On real processes, a member whose request port was closed said so within 36 s, and was `ok` a second after it opened. The others stayed `ok` with only an old portal to poll them, and so did new members among old programs.
