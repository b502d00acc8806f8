# 1455: a false date resets the month

**Found** by an independent model's reading of the journal and the guides. A relay can exceed its monthly cap if a portal lies about the date, or its disk fails.

**Cause.** The date is one portal's word, and the count is on one disk.

**Open.** No fix was tried. It needs a date that the council has signed. Only the false date was tested.

**Test.** `TestAPortalsFalseDateErasesNoCount`, which is marked.
