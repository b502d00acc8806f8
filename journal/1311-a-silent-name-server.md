# 1311: A silent name server

An independent model's check against outside systems found it. One silent name server defeated `--over-dns`, and relays behind NAT under `--tun`.

**Cause.** Go's resolver begins each lookup at the first name server, and waits 5 s for it. Callers give up sooner.

**Fix.** After half a second of silence the next server is asked too, and is then asked first. Only an answer with records is taken from it, so that a quick refusal cannot beat a slow answer. The first fix took any success, and an independent model's test of it showed a referral keeping a newcomer offline.

**Cost.** A slow query reaches more of the machine's name servers. An empty answer is never taken from a stand-in, so a name with no IPv6 address still waits 5 s for a silent first server.

**Test.** `TestASilentNameServerDoesNotHideTheNext`, in package host. It replaces one that only imitated Go's resolver. `TestASilentNameServerDelaysNoEmptyAnswer` is marked, and shows what remains.
