# 1456: a gateway can mark one client

**Found by.** An independent model's reading of the guides and this journal for faults that they admit.

**How it showed.** A front that a gateway signed for one client is in the link that this client passes on.

**Cause.** Nothing shows a client that others were given the same fronts.

**Fix.** None; it is open. No fix was tried. Fronts would need the council's or other gateways' word, which a client that is shut out cannot get. The false gateway in a link was not run.

**Test.** `TestAFrontThatOneClientAloneWasGivenIsNotPassedOn`, which is expected to fail.
