# 628: Idle strangers keep large requests out of a gateway

**Open.** The third bound of [516](516-a-gateways-memory.md) caused it. Strangers open 8,191 connections, send 16 KiB of a request on each, and wait. The 128 MiB are then all but full, and any connection
that sends more than 16 KiB before a request is whole has sent most, and is closed. That is a home request for a large council, or a front with several requests under way, all of which are lost.
Smaller requests on connections of their own are served. The strangers must send their bytes again about once a minute.

**Not tried.** Each connection could have 16 KiB uncharged, and the oldest charge beyond that could make room. An attack would then need a high rate, but the bound on memory would rise.

**Test.** `TestBugIdleStrangersKeepLargeRequestsOutOfAGateway`, which is expected to fail. It runs the intake at its real size, without sockets.
