# 5440: what the country's run left untraced

[5144](5144-the-country-on-revision-5.md) left four things unexplained, as bug 5145. All are from the same record, read again.

| seen | cause | how that is known |
|---|---|---|
| 909 downloads broke | 875 were on the portal that the scenario kills at 180 s, which held their connections. The other 34 were left too long without a relay, late in the run | Their errors; 870 ended in the ten seconds after that portal came back. Host 121 had 40 of the 909, and no other over 12 |
| 9 sound relays ended retired | **The checker.** The run went on for 130 s after its end, and spares that were seated then counted as having had users | With tenants counted only until the end, the same record gives none |
| 167 people elsewhere waited over a minute | 91 had homes whose relay was on host 121. **75 had all been moved into one home,** and one was slow in the wave itself | All 75 waits ended in the same second, when that home's successor came |
| Host 121 did not recover | Its own host took 20 to 50% of it from 160 s on, before any more was asked of it, and never gave that back. The same work then cost twice the processor time | In calm its phones had used 0.7 core, and at 160 s 1.2. After the restart they used 2.5 to 3.6, which was all that there was |

**The one home is a bug of the council's,** 5440. It took its first mover at 193 s, and its relay never registered. The council sent about 180 movers there in those 80 s. The record does not name that relay, since nobody ever found it. In the three seconds before the successor came, the successor's portal gave up two relays that had said that they were starved, after trials of over 80 s.

**What is ours in host 121.** Its 2,600 phones, once they had lost their connections together, used over twice what they had in calm, and its free memory fell by 7 GB. So a starved client does more work than a calm one. That is [3461](bugs/3461-starved-phones-drain-late.md), which shows it with 251 phones.

[Bug 3611](3610-the-manual-read-again.md#seen-once-bug-3611)'s two retired relays were also in a run with starved phones, which goes on after its end. Its record is gone, so that it had the same cause is only likely.
