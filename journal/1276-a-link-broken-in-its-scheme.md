# 1276: A link broken in its scheme

An independent model's test of the client found it. A link that is broken within its scheme does not open.

**Open.** The pattern allows no gap. A fix was drafted but not tested: allow one between any two letters.

**Test.** `TestALinkThatIsBrokenInItsSchemeOpens`.
