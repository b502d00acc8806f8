# 4053: Full disks at both gateways stopped every move

**Found by** a model that checked its record of real processes against the promises.

**How it showed.** With two portals and two gateways, nobody got a home while the gateways' disks were full.

**Cause.** Three of four witnesses must save. To make do with fewer would risk what was confirmed.

**Fix.** Each log has a file of reserve: an eighth of its size, from 1 to 256 MiB. A write that fails for room cuts that by as much and 16 KiB, and is made again.

**Cost.** That room. It only buys time: by computation the least lasts an idle network of four some 10 minutes, and the most a wave about 10 s, or a calm large network an hour. Another program that takes all that falls free uses it up sooner. The promise now says so. Only Linux has it.

**Test.** `TestAWitnessGoesOnSavingOnAFullDisk`.
