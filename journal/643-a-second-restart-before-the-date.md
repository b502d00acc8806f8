**Fix.** The relay saves how many of its bytes are undated. A new month takes away only the others.

**Test.** `TestBugASecondRestartForgetsUndatedBytes`.

**Cost.** One more field in `relay.json`. Older files load as they did.
