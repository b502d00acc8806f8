# 1410: forged refusals and floods over UDP

**Found** by an independent model's reading of the journal and the guides. A forged ICMP error fails a dial to a sound relay on UDP, and a flood can make its users pay to leave.

**Cause.** A refusal is believed until the relay has answered.

**First fix.** A refusal was held until the dial was 0.6 s old. That left slower lines, since a longer wait would delay every dead relay's successor.

**Fix.** Only the portal is in that hurry, and it knows the round trip. So it alone heeds a refusal, after 0.6 s or four round trips. Any other dial runs its time.

**Cost.** A client's dial to a dead relay's port takes as long as to a silent one.

**Open.** The floods.

**Test.** `TestAForgedRefusalFailsNoDialOverUDP`, with round trips of 0.2 and 2 s.
