# 2061: A link-local name server

An independent model's test of the clients found it. Under `--tun`, no name resolves if the only name server is one such as `fe80::53%eth0`, as routers announce on lines with only IPv6. Nothing leaks, and a second server with any other address works.

**Cause,** by reading. Such a socket is bound to its interface, so no route can take it into the TUN.

**Options.** Copying each query into the TUN was rejected by reading: the answer would come from another interface than the socket's. Rewriting `/etc/resolv.conf` would miss systemd-resolved, and leave a change behind after a kill. A warning in `status` would leave the person without names.

**Fix.** The firewall rewrites each such query's destination to its own source, which is an address of the same line, and to a port on which the client listens. The kernel then delivers it locally, and the answer seems to come from the name server. The port is below 1024, so after a kill no ordinary program can take it and read the queries. The client answers only the machine's own addresses there.

**Test.** `TestALinkLocalNameServerIsAnsweredFor`, over UDP and TCP. It also checks that nothing crosses the border.
