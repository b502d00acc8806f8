# 1448: A strict line can be taken for open

**Found by.** A model's reading of what the journal and docs admit.

**Shown.** The survey calls a line open if the border spares the front. A successor on another carrier was not tried.

**Still open.** Take a client whose front passes everything, and whose `tls` relay is silent. If its border is strict but spares fronts, and has blocked that address, it needs another on `tls`. If its border blocks `tls` relays, it needs any other. The two look the same until it has paid. To call every line strict only moves the waste from the first to the second: see [1161](1161-what-a-prober-and-a-survey-give-away.md). So this may be a limit, but the argument has not been checked independently.

**Test.** `TestALineIsStrictThoughItsBorderSparesFronts`, marked.
