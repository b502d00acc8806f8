# 1410: forged refusals and floods over UDP

**Found** by an independent model's reading of the journal and the guides. A forged ICMP error fails a dial to a sound relay on UDP, and a flood can make its users pay to leave.

**Cause.** A refusal is believed until the relay has answered.

**Fix,** in part. A refusal is held until the dial is 0.6 s old, and an answer disproves it.

**Cost.** A dial to a dead relay's port fails after 0.6 s, and not after one round trip.

**Open.** A slower line. A longer wait would outlast a witness's look, and so delay every dead relay's successor. The floods were not run.

**Tests.** `TestAForgedRefusalFailsNoDialOverUDP`. `TestAForgedRefusalFailsNoDialOnASlowLine` is marked.
