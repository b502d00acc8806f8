# 4250: one visitor's long header ended a connection that others share

**Found** by a model that tested gateways behind HAProxy. With 20 such requests a second, a bystander had answers to 21 to 34 of 60.

**Cause.** The limit on headers was HPACK's longest string too, and a longer one is an error of the whole connection.

**Fix.** HTTP/2 decodes up to 160 KB, which is more than Cloudflare passes on, and answers 431 to any request with over 8 KB. [Journal 4562](../4562-back-to-net-http.md) has how that memory is bounded, and the cost. A front that passes on more, or many thousands of tiny fields, can still lose its connection.

**Tests.** `TestLongHeadersCostTheirNeighboursNothing`, `TestHeadersThatNeverEndAreBounded`. The first case passes on real processes.
