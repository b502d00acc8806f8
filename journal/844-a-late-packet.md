# 844: Bug 344, a dormant client can send one late packet (open)

**How it shows.** A client sent one datagram of 305 bytes to its `udp` relay, between 4 and 14 s after it had become dormant (D32). It reveals nothing new, but wakes a phone's radio. [499](499-the-promises-checked-again.md) probably saw the same.

**Found by** the [outside check](../outsider/AUDIT.md), in `TestAuditIdleClients` with `AUDIT_SEED=20939`.

**Likely cause.** A closed stream waits 10 s for its peer to read the last of it, and then ends the connection with a packet. If both ends close at once, neither reads. The test shows that, but the audit's packet was not decrypted.

**Left to try.** End the connection as soon as the peer has closed too, or report the client dormant only once it has ended.

**Test.** `TestBugClosesThatCrossLeaveALatePacket`, expected to fail.
