# 2143: One datagram to a closed port ends a UDP flow

**Found by** an independent model's test of the clients, on real processes.

**How it showed.** One datagram that meets a closed port ends its UDP flow. The peer's next datagram is lost, and the call gets a new source port.

**Cause,** by reading. The portal's socket returns the refusal from its next read, which ends the stream. `--direct` does the same.

**Fix.** Both sockets now pass over every error that an ICMP message causes, as a socket that is not connected would. A write that is handed such an error has sent nothing, so it is repeated once. Not connecting the socket was rejected, since the kernel would then let strangers' datagrams in.

**Cost.** A flow to a port that stays closed keeps its place until it is idle, like one to a silent address.

**Test.** `TestACallOutlastsOneDatagramToAClosedPort`, through the tunnel and with `--direct`.
