# 1894: A one-way call loses its address

An independent model's test of the client found it. After a change of portal, a call whose far end sent nothing for 4 s came from a new address, though both portals were well.

**Cause.** The target's silence was taken for the old portal's death.

**Fix.** The flow asks whether its session has been answered through the new portal. If that takes over 4 s it still ends, since a dead portal would hold it for two minutes.

**Test.** `TestAOneWayCallKeepsItsSocketAtASoundPortal`.
