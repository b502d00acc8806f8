# 1264: Sloppy HTTP

An independent model's test of the client found it. The HTTP proxy drops a field with a space before its colon, and refuses a bare `%`.

**Open.** Package http does both. For the first, a fix was drafted but not tested: remove the space as the head is scanned.

**Test.** `TestASpaceBeforeAFieldsColonIsRemoved`.
