# 1261: A broken link in the process list

An independent model's test of the client found it. An invitation that is broken after `://` stays in the process list.

**Open.** The pattern that hides is stricter than the parser. A fix was drafted but not tested: ask the parser.

**Test.** `TestABrokenLinkIsHiddenFromTheProcessList`.
