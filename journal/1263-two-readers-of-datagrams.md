# 1263: Two readers of datagrams

An independent model's test of the client found it. Two readers of one UDP connection get datagrams that nobody sent.

**Open.** They share a buffer. A fix was drafted but not tested: a lock in Read.

**Test.** `TestSeveralReadersGetWholeDatagrams`.
