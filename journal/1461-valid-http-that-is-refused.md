# 1461: Valid HTTP that is refused

An independent model's review of the journal and guides found it. The HTTP proxy gives a 502 for `ICY 200 OK` and some large heads, and drops `Upgrade` from a request with a body.

**Open.** Package http parses every answer. No fix was tried. Only the first part has a test.

**Test.** `TestARadioStationsAnswerIsPassedOn`.
