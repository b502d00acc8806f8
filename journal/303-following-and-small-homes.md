# Following, and small homes on the top rung

**Result.** The ladder alone does not free people whom the censor follows and blocks at once. The lanes did. Homes of 16 on the top rung do too, in seven lines (b7a38b8).
They are shipped, although small homes had been ruled out for draining the reserve: secrecy is for the people, and without them 13% stay cut off.

**Problem.** `TestFollowedPeopleGetAway` failed. If one in twenty is followed, a home of 200 who were all blocked nearly always holds one. So each new home is blocked
as it fills, and its people climb to the top and stay there. No scenario with a target shows it, since the siege's censor blocks a day late.

| one seed, unless it says otherwise | the ladder alone | with homes of 16 on the top rung |
|---|---|---|
| `follow`, a twentieth of Varnia: served on day 30 (the lanes, at full size: 96.9%) | **86.9%** | 99.2% |
| its asks held; a phone's mean day of puzzles | 85.0%; 32 min | 91.1%; 18 min |
| its peak known; least reserve | 37.0%; 11.2% | **48.0%**; 9.8% |
| `habits-flood`, worst of five: asks held; mean known; newcomers' p95 | 99.71%; 26.6%; 3.8 h | 99.77%; 16.3%; 3.8 h |
| `habits-flood-shadow`: asks held; newcomers' p95 | 98.0%; 45 h (worst of five) | 99.1%; 23 h |
| `habits-siege` | 99.76%; 29.7% | the same |

These small homes did not shut newcomers out, probably because nobody queues for them and they end when the reserve is down to about a tenth. Why they lower the flood's share was not traced.
The rest of the threat model's table was not run with them.

For a while the test asked only that no more people stay cut off than the first strike hit. It has its old limit again.
