# 1410: forged refusals and floods over UDP

**Found** by an independent model's reading of the journal and the guides. A forged ICMP error fails a dial to a sound relay on UDP, and a flood can make its users pay to leave.

**Cause.** A refusal is believed until the relay has answered.

**Open.** No fix was tried. Ignoring it would slow the verdict on a dead relay. The floods were not run.

**Test.** `TestAForgedRefusalFailsNoDialOverUDP`, which is marked.
