# 1306: referrals and long answers

**Found** by an independent model's check against outside systems. A referral became "no such host", and answers over 4,096 bytes failed.

**Cause.** Any NOERROR was final, and TCP was read with the tunnel's bound on datagrams.

**Fix.** A referral sends the exit to the next server, and it reads answers of any length.

**Open:** a device's query is still answered in one datagram. A longer answer needs a change to the tunnel's protocol, which was not tried.

**Test.** `TestUnusualAnswersAreUnderstood`; `TestADeviceGetsALongAnswer` is marked.
