# 1451: A relay that carries a trickle keeps its people

**Found by.** A model's reading of what the journal and docs admit.

**Shown.** At 2,200 bytes a second, pages of 8 KiB took up to 17 s, and the person stayed for 6 minutes. At 900 and 400 they left.

**Still open.** A slow line looks the same, so leaving needs a comparison with another path. No fix was tried, and nor were hostile portals.

**Test.** `TestARelayThatCarriesATrickleIsLeft`, marked.
