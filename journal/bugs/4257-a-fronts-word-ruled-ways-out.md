# 4256, 4257 and 4258: a front's word, or a border's, ruled ways out

**Found** by a model that tested clients behind nginx and Caddy.

| bug | what showed | cause | fix |
|---|---|---|---|
| 4257 | With a CDN that said only 503, `--over-dns` was never used | Any "busy" counted as the gateway's answer, and cleared all obstacles | Only a 503 with a wait and no body is the gateway's. Other refusals, and the TLS alert, are failures that overload would explain: after 30 s of nothing else the gateway is lost |
| 4258 | A false address that runs Caddy stopped DNS over HTTPS for good | Caddy's alert for an unknown name is the one that means "busy", and it ended each dial before the public resolvers | Only our own servers mean that, and they have pins. From any other front it is a cut handshake. With a pin it puts the resolvers off only until the gateway is lost |
| 4256 | One 502 with Cloudflare's `Retry-After` cost the lifeline for 33 to 50 s | Any error with that header was a stated wait | From 500 up, but for 503, the header is ignored: a front cannot know how long its server is down |

A model that tested the fix had HAProxy send a 503 with a wait and no body (5035). Without a pin nothing proves whose that is, so it is borne for two minutes, and then counts too. `TestARefusalThatLooksLikeTheGatewaysOwnIsNotBorneForEver` holds that.

For 4256 the report advised doubting such a wait for 5 s, as a ban's is. A restart of 6 s would then still have cost 30 s.

**Cost.** If a gateway's front, or the alert, turns every request away for 30 s, and no other gateway answers, the client now offers DNS, and may ask a public resolver. That widens bug 4384. A gateway's own refusals lead there after two minutes, and never if it is pinned. With over three fronts that all say "busy", DNS may begin before the last has had its 10 s; the fronts are still tried meanwhile.

**Tests.** `TestOnlyAGatewaysOwnRefusalKeepsItFromBeingLost`, `TestAnAlertOnlyPutsThePublicResolversOff` and `TestAFrontsErrorIsNoReasonToWait` fail on 259a0610. The three first cases pass on real processes. `TestAHintCountsWithAnyRefusalAndAsADate` had demanded bug 4256, and now uses 503 where it had 502.
