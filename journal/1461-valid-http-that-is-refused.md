# 1461: Valid HTTP that is refused

An independent model's review of the journal and guides found it. The HTTP proxy gives a 502 for `ICY 200 OK` and some large heads, and drops `Upgrade` from a request with a body.

**Cause.** http.Transport read every answer, and did not say when it had sent a body. One site could hold every place for large heads.

**Fix.** `ICY` is read as HTTP/1.0. A switch of protocols waits for the end of the request's body. Sixteen more places are kept for sites that have no large head open. Someone with many names can still fill them: memory must have a bound.

The abandoned uploads that the review once saw stay open were not traced.

**Test.** `TestARadioStationsAnswerIsPassedOn`, `TestASwitchOfProtocolsFollowsTheRequestsBody`, `TestManyLargeHeadsAreBounded`. `TestASiteWithManyNamesLeavesAPlaceForLargeHeads` is marked, and shows what remains.
