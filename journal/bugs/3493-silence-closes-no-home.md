# 3493 and 4387: Silence gathered open homes, and known addresses were forgotten

## 3493

**Found by** a model that tried to break the steering by strain: see [3490](../3490-breaking-prepared-homes-and-strain.md). Silencing five portals of six in turn, for 10 s each, put a whole crowd at the sixth.

**Cause.** A silent portal's open homes were closed, their credit was repaid, and others were drawn in their place. So the censor could have the draw repeated for nothing.

**Fix.** An open home that has room stays open until its portal has been silent for 4 minutes. It comes last meanwhile, as before. That bound keeps a dead portal's homes from being sold for epochs, which is why the first attempt was undone. Sound relays have failed over long before it.

**Cost.** A lane keeps more homes open for 4 minutes, and its credit for those comes back that much later.

**Test.** `TestSilencingPortalsInTurnDoesNotGatherOpenHomesAtAnother`, which was marked.

## 4387

**Found by** a model's reading of the relays' protocol, and then shown by the test below.

**Cause.** That an address is known was kept only in its relay's record, which goes after a week. A volunteer who came back later was drawn ahead of others, as secret, though the censor may have blocked the address.

**Fix.** The tag of such an address is kept for three months more, as long as a silent identity is. The relay then returns as exposed, and is drawn after secret ones.

**Cost.** 20 bytes of the council's state for each: by count, 14 MB at 40,000 relays of which a fifth go each day. A hostile portal cannot fill the table with invented relays, since each must have been given to a home.

**Test.** `TestAnAddressThatAHomeKnewIsNotSecretWhenItReturns`.
