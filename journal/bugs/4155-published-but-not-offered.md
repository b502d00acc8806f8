# 4155: "Published", of a release that nobody offered (with 4554 and 4153)

**Found by** a model that tested as an operator, and one that read the code.

| bug | how it showed | cause | fix |
|---|---|---|---|
| 4155 | `publish` succeeded at a server with no key, another key or another role, and no `/healthz` warned | It used its own keys, and servers dropped what they did not trust | A server writes its keys as it starts, and `publish` verifies with those. A server warns of a head that it does not trust, on its shelf or at a gateway, even with no keys |
| 4554 | A server that replaced its release during a download was called a forger | An empty piece was taken for the file's end | A file that ends so, and does not match, is missing. A failed read is answered with "busy" |
| 4153 | 24 handed-out files of 72 named one gateway of two | Gateways were told apart by URL | A link lists a front of each in turn, so a file takes a run of them |

**Tests.** `TestOnlyWhatAServerWillOfferIsPublishedAndAnythingElseIsWarnedOf`, `TestAServerThatReplacesItsReleaseDuringADownloadIsNoForger`, `TestAHandedOutFileNamesEachGatewayThoughEachFrontHasItsOwnURL`.

**Cost.** `publish` waits 2 s, until the server has read its shelf. A hostile gateway can make others warn. With n fronts there are n different files, and not every half. If gateways have unequal numbers of fronts, a run can still repeat one.
