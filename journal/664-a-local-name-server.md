# 664: A local name server showed the ingress

**How it showed.** By reading. A name server on the portal's machine sends its queries from the default address. If that is the ingress, a client that looks up a name of its own sees it.

**The cause.** The portal chooses the source only of its own queries.

**The fix.** Before each query to a loopback name server, the portal asks the kernel for the default address. If that is the ingress, and not also the egress or the enroller, it does not ask, and `/healthz` says what to change.

**The test.** `TestBugALocalNameServerShowsTheIngress`.

**The cost.** On such a machine clients reach no site by name until the operator makes the egress the default address, or names a remote server. That holds even for a local server that only forwards, or is bound to the egress, since the portal cannot tell. Check before updating.

**What remains.** A name server that is reached at another of the machine's addresses is not recognised.
