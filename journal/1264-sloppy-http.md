# 1264: Sloppy HTTP

An independent model's test of the client found it. The HTTP proxy drops a field with a space before its colon, and refuses a bare `%`.

**Cause.** Package http does both.

**Fix.** The space is removed before the head is parsed. A path that cannot be parsed is set aside as its line is read, and sent to the site unchanged. In a pipelined request, that can be missed if a read ends inside its `http://`; it then gets a 400 as before.

**Test.** `TestASpaceBeforeAFieldsColonIsRemoved`, `TestAPathWithABarePercentSignIsPassedOn`. `TestAPipelinedBarePercentSignMayComeInPieces` is marked, and shows what remains.
