# 2265: A relay that keeps changing its tricks can hold someone past the minute

**Found by** [more seeds](2261-twenty-thousand-worlds.md) of the promise "no relay holds anyone for a minute": 11 of the first 4,000. It is a wait, and costs nothing.

**How it shows.** In the four worlds that were read, the relay changes about once a second between refusing, silence, swallowing and passing a few kilobytes, and the person reopens the app every 25 s. After 90 s they have neither a successor nor a verdict. Doubt ends it after 5 minutes.

**Likely cause,** not proved. Each refusal ends the portal's run, which voids the client's failures and begins the fault's time to pass again. Each restart voids them too. The portal charges only the moments of fault to its patience, so it is slow to give the relay up.

**Not tried.** Charging a relay that breaks its runs for the whole time in between. That must not replace a sound relay on a bad link.

**Test.** `TestARelayThatKeepsChangingItsTricksHoldsNobodyForAMinute`, marked.

## Narrowed

Held questions made it commoner, and put three such worlds among the 500 that CI runs. Reading them showed three causes.

| change, each on top of the last | worlds of 4,000 |
|---|---|
| none | about 16 |
| A trial in which the relay has ended two or three runs by refusing needs a run of 15 or 22.5 s to end | 6 |
| After a restart the first question goes at once if the wallet says that the relay has not served, though it has given scraps | 5 |
| The patience with a frozen relay counts the time for which a question has been held | 3, and 10 of 8,000 |

After later changes to the questions it is 4 of 4,000. One of those, which held the first question about such a relay, had put another among the 500.

**What failed.** Remembering restarts from one trial to the next. That gave 8 of 8,000, but gave up a sound relay whose port refused now and then (`TestNoSingleOutageIsTakenForABlock`).

**Left.** Six of the ten have a round trip of over 0.8 s. There one try at evidence takes most of the 25 s between restarts. The rest would need evidence to be kept in the wallet.

## Seed 476

Changes to the portal and the client reshuffled the worlds again. Seven of 4,000 now fail, and the first is among CI's 500. At that rate over half of all reshuffles put one there.
Its round trip is 1 s. The relay shuts its port once, which widens `gap` to 2.6 s for a run of 20 s. Each stall must then last 4.9 s, and a handshake or one late answer undoes the failures before it.

These were tried, and none was kept. The middle column is a more sensitive count.

| change | over 35 s, of 2,000 | over the minute, of 4,000 |
|---|---|---|
| none | 102 | 7 |
| most dials leave a round before the 5 s end | 99, and a relay that swallows is left 1.3 s later on a slow line | 7, all beyond CI's |
| the last dials do not wait for those before | 105 | |
| the first question follows the first stall | 101 | |
| a dial that another overtakes counts sooner | 101 | |
| runs of 22.5 and 37.5 s end a trial, after refusals | | 6, with this one |

The first would pass CI, but only by reshuffling.

## A trial that rests

Reading all seven showed one cause in five. The portal already charges a relay for the whole of its trial. But a run of 7.5 s ended that, and forgave it all. Evidence against a relay that gives scraps takes longer, so the relay needed only one such run in each 20 s.
The row above that lengthened runs did nothing, since these trials seldom had two refusals.

The users of a sound relay stop asking once it is back. So while they still ask, a run of 7.5 s only stops the charging, and one of 22.5 s ends the trial. **That leaves 2 of 4,000,** seeds 2564 and 3552, and brings no new one.

**Cost.** If someone keeps asking about a sound relay, its outages of over 2.5 s add up when they are under 22.5 s apart, where that was 7.5 s. Two or three then replace it (limit 47). A Sybil can do the asking, so a knock-out needs fewer floods. The budgets for successors bound that, and the model was not run.

**What failed.** A portal that watches in turns never sees so long a run, and gave up a sound relay (`TestATurnIsLongEnoughToEndATrial`). It keeps the old rule.

**Left.** In both worlds the round trip is near 1 s, the relay never fails its portal, and the app is restarted just before the client would have moved. That needs evidence in the wallet.

## Narrowed again

That cost was too high. Two silences of 2.5 s, and a Sybil's questions, would have revealed a successor, and we do not buy a shorter wait so. The trial now rests only for a relay that shows more than passing faults.

| the trial rests, while people ask, if | worlds of 8,000 | seed 476 |
|---|---|---|
| never | 15 | fails |
| two runs have ended in a refusal or with the uplink | 13 | fails |
| **one has, and the present run has a gap of over 2 s** | **12** | passes |
| one has | 7 | passes |
| always | 5 | passes |

We took the narrowest form that mends the world which had been read, whose cause was just that gap. It gains little elsewhere, so the next change to these machines may well put another world among CI's. Limit 47 is still a little wider than it was: by a relay that restarts on a link that keeps failing.

**Test.** `TestOnlyARelayThatRefusesAndStaysRaggedIsGivenUpForOutagesFarApart`.
