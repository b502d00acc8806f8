# 4731 to 4734: first flights and wrong clocks

**Found** by a model that tested wrong clocks at clients and relays, on real processes. A listener ignores a flight that is dated outside its own run, and four places forgot that.

| bug | what showed | cause | fix |
|---|---|---|---|
| 4731 | A relay whose clock was 1 s fast took 2 s longer to restart, and was replaced | It dated its first flight to the ingress by the machine's clock, and asked the enroller only 2 s later | It uses the earliest time that its last process's clock allows. After a reboot it still takes the 2 s |
| 4732 | A client that had slept unawares could not dial its restarted relay while the fronts were blocked | With a span it sent only the earliest end, though the wall clock had moved the other | From the fifth dial over TCP, every third is dated a minute before the far end, if that is later |
| 4733 | A copy of a flight that a fast clock had dated ahead was answered after the relay's restart, against P8 | Such flights were remembered only in memory | The relay keeps the last 8,192 of their IDs on disk |
| 4734 | `doctor` called a working relay blocked | It dialled once, with the likeliest timestamp | It dials up to six times, a second apart, until the relay has answered |

The fix of 4732 sends more flights that may be dated ahead, so we would not have made it without that of 4733. [578](578-a-search-for-the-time.md) rejected a filter on the disk, but that one would have admitted flights, and an old disk would have made it lie. This one only refuses more. For 4733 the tester also suggested trying the registration's time first, which would not help once the relay has restarted since.

**Left at first.** Our first fix of 4732 dated datagrams so too. A model that tested it replayed one that had been sent while the relay was down, and got an answer (5036). So only a flight whose connection had been taken was dated by the far end, which left 4732 open on `udp` and behind NAT. We thought that both needed flights that are bound to a value which the relay draws at each start.

**5036 is a limit, and that is no fix.** Take a client with no network time and no gateway, whose clock reads T. In one run its clock is right and its relay has just restarted, so the relay must answer, or no reboot would be survived while fronts are blocked. In the other its clock is fast, it sent the same bytes while the relay was down, and the censor delivers them at T. Client and relay see the same in both. A value for each run cannot help, since that client has nobody to learn it from. The censor gains one answer to a flight that had none, as it does by dropping any flight and sending it itself.

So datagrams are now dated as other flights are, **which fixes 4732.** Its price is that the limit also covers a client whose clock has jumped ahead, which cannot tell that from a sleep. The test that no such client dates a datagram ahead now holds only for one that knows the time to a minute.
A relay whose disk is lost or goes back forgets the IDs that it keeps for 4733.

**Cost.** A file of up to 64 KB, written at most once a second while such flights come. `doctor` sends a blocked relay six flights, and one that fails at once takes it 5 s.

**Tests.** `TestARelayWithAFastClockRestartsAsQuicklyAsAny`, `TestADialerThatHasSleptUnawaresFindsARestartedListener`, `TestAFlightThatWasDatedAheadIsNotAnsweredAfterARestart` and `TestTheDoctorDoesNotBlameTheLineForAFastClock`.

**That was undone** (it is commit 23cbea38). [A second reading](../5453-a-second-reading-of-the-fixes.md#limits) found that the argument holds only for a client that can reach nobody who has the time. A client whose clock had jumped was safe before, so the change chose a leak over a wait. Both bugs are open again, with their marked tests.
