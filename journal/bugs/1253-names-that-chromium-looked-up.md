# 1253: Names that Chromium looked up

An independent model's test of the client found it. Chromium resolved a page's TURN names itself.

**Fix.** A resolver rule fails every name. We first tried `~NOTFOUND`, but a page with `.local` names then had that word asked for by multicast DNS. `^NOTFOUND` sends nothing.

**Cost:** one more flag.

**Test.** `TestTheBrowserThatTheGuideNamesShowsNothingOnTheLine`.
