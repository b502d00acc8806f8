# 4250: one visitor's long header ended a connection that others share

**Found** by a model that tested gateways behind HAProxy. With 20 such requests a second, a bystander had answers to 21 to 34 of 60.

**Cause.** The limit on headers was HPACK's longest string too, and a longer one is an error of the whole connection.

**Fix.** A server that fronts connect to offers no HTTP/2, so no connection carries two people's requests at once. Our first fix, a larger limit, left two other forms (5030, 5031) and opened four holes in the bounds on memory (5032 to 5034, 5037). [Journal 4562](../4562-back-to-net-http.md) has those, and the cost.

**Tests.** `TestOnlyAServerThatIsPinnedOffersHTTP2`, `TestRequestsThatCannotBeEvictedAreFew`, `TestAPeerThatReadsNothingIsNotReadFrom`.
