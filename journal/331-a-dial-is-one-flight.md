# A dial is one flight

**Result.** `carrier.Dialer` no longer races three flights of its own. That took out about 100 lines, with what only it needed: a lock round a dial's stages, and a second
report of them in its error. The client's search already sent one flight for each attempt ([170](170-which-stamp.md)).

| caller | its second and third flights were for | now |
|---|---|---|
| a relay, to an ingress | a portal that has just started, and does not know the time yet | it asks a desk 250 ms later, as before. If both come too early it waits up to 4 s, where it waited about 1 |
| a portal's probes and greetings | a relay whose clock is 2 to 60 s behind the portal's | they fail until the relay's next briefing sets its clock |
| a client that needs the time from a portal | its own wrong clock | it makes the three attempts itself, in 22 lines |

**A wrong guess.** We took the first two for the only such callers. `TestWithoutTheCouncilThePortalTellsTheTime` found the third. The costs in the first two rows are from
reading the code, and no live run was made.

The tests of wrong clocks and of a raced copy keep their cases, and now make the three attempts themselves.
