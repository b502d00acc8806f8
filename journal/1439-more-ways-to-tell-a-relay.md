# 1439: more ways to tell a relay

**Found** by an independent model's reading of the journal and the guides. A `tls` relay has port 80 and HTTP/3 shut, and a `tcp` one begins to close connections at a typical count.

**Cause.** A relay imitates one port of a web server, and must bound its strangers.

**Open.** No fix was built. Port 80 would take a second port of the volunteer's machine and router, and HTTP/3 a second server to imitate.

**Test.** `TestARelayOnPort443AnswersAtPort80AsASiteDoes`, which is marked. The other signs have none.
