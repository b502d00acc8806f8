# 4202: an attached relay said that it could reach no portal

**Found by** a model that stalled the portals for a minute. Up to 16 relays of 24 said so for minutes afterwards.

**Cause.** A failed search overwrote the state that the portal had given. If the old uplink then answered, nothing restored it before the next status message.

**Fix.** The reporter keeps the portal's word, and shows a failed search only until that uplink is heard or another status comes.

**Test.** `TestARelayWhoseUplinkAnswersAfterAllSaysThatItServes`. A first form passed without the fix, since its short leases brought a status every few seconds.
