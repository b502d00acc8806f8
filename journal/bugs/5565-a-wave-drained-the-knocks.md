# 5565: a wave of new sessions drained a relay's knocks

**Found** by a model that read the fix of 1441 ([5560](../5560-counting-calls-by-a-pass.md)), and shown on the fake clock. With 300 new sessions at one relay in a second, each opening 30 connections, the later ones waited up to 5.3 s though every site answered.

**Cause.** An answered attempt went back to its session, so each session kept as many as it had ever needed at once.

**Fix.** It goes back to the relay's supply, unless that is empty. Then the session keeps it, or a flood would take it.

**Cost.** One more look-up for each connection.

**Test.** `TestAWaveOfNewSessionsWaitsForNoKnock`.
