# 4398: an idle user's polls spent their share (narrowed)

**Found by** a model's arithmetic on [2320](../2320-few-connections-to-the-origin.md).

**Cause.** Behind a CDN's limit a client waited a quarter of its idle time between polls, but 1 s at most. Each costs 13 KB of the budget.

**Fix.** The wait grows to 10 s, which is how long a request would have been held.

**Measured** on the fake clock, with 60 people and 16 connections: 39 requests each in five minutes. That is the bare stream. A tunnel's pings, every 40 to 100 s, begin the waits again, so by arithmetic a share of 3.75 MB lasts about a quarter of an hour, against five minutes before and about 35 with no limit.

**Cost.** Behind such a limit, what a site sends after a silence waits up to a quarter of that silence, and 10 s at most. What the user sends ends the wait.

**Test.** `TestIdlePeopleBehindAFrontsLimitPollSeldom`.
