# An attack on the cuts, and on mixed versions

**Result.** A reader who wrote none of [380](380-what-the-client-could-lose.md) to [401](401-one-form-of-sealed-request.md) found six faults, five of them new with those changes. Each has a test that
failed first. None lost confirmed data. One could give a wrong answer. The mends cost about 40 shipped lines.

| fault | who could cause it | mend | test |
|---|---|---|---|
| A voucher offered under an old revision was ordered, and never spent. So one puzzle bought any number of entries in the ledger | anyone, by claiming revision 0 | members apply the state's rule before they submit | `TestAnOfferThatIsTooOldStaysOutOfTheLedger` |
| A handler that gave up woke all others that waited for its entry, and each submitted it again. The work grew with the square of the copies | anyone, by replays, while the council is slow | a waiter counts its handlers | `TestAHandlerThatGivesUpDisturbsNoOther` |
| A full portal refused a relay in service, sooner than evict a waiting one that was alone in its wide prefix | a censor with many prefixes, or chance | waiting relays are the pool's idle group | `TestAnEnrolledRelayDisplacesAWaitingOneThatIsAloneInItsPrefix` |
| A relay that kept renewing had a node rewrite its whole file over 200 times a second. At Varnia's 80 KB that is over a terabyte a day | any relay with a seat | after 128 writes, two a second | `TestARelayCannotKeepANodeWriting` |
| A gateway saved the unsigned bytes after a directory, up to 16 MiB an epoch | any member or gateway | it saves what it verified | `TestAMirrorSavesOnlyWhatItHasVerified` |
| A machine that was paused while it asked for the time took a span that ended too early by the pause, and so could return expired registrations (P2). This one was older | a hypervisor | a sample also counts the wall clock | `TestAPauseWhileAskingCannotTurnBackTheClock` |

**The node's writes.** A budget for each seat would spare honest relays, but a hostile replica can feed the same records in by repair, and refusing them there would let one relay stall a shard's catching up. So the pace is the
node's. Under attack it still writes 14 GB a day (worked out), and an acknowledgement waits up to half a second.

## Paused machines

A paused virtual machine's monotonic clock stands, and its wall clock is stepped later. One to three members of seven are right again within a second. If four or more were paused, the network's time lags, and regains 1 s in every 100
(`TestTheTimeCatchesUpAfterMachinesWerePaused`). That fits the runs that returned expired registrations after their whole machine was paused: the checker goes by the wall clock.

It stays so. Following the wall clocks at once would let whoever sets most members' clocks end every lease ([260](260-a-majority-of-the-roster-sets-the-time.md)), and the two cases look the same from inside.
[promises.md](../docs/promises.md#paused-machines) gives the limit for each role. Those for a portal and a relay come from reading the code. No real machine was paused on purpose.

## What held, by reading

- **Trailing bytes.** Signatures cover fields that are encoded again, or a whole body. Registrations, sealed requests and ledger entries are read strictly. A portal's events may have a signed tail, within that portal's quota.
- **Extensions** are bounded. A registration's counts towards its 4,096 bytes, and a grant's or header's needs a threshold.
- **Too old.** Only a roster says so, and the revision in a home request is signed. No unknown value indexes an array.
- **The node's file.** An acknowledgement follows the sync of the file and of its directory. A crash in a write leaves one temporary file, which nothing removes.
- **The `rpc` link.** A new link's first frame is always queued, so a redial's ping cannot be refused.
- **The tree of limiters.** A gate now crashes if one owner's path is a prefix of another's. Its comment forbids that, and no caller does it.
- **The members' outbox.** What a lost report drops costs time, or a seat at a restore, and never gives a seat twice.
- **Windows and BBR.** A portal's windows are all of the least size and are charged. A peer's acknowledgements can raise BBR's window only to its bound.
- **The ladder.** Retiring a home takes an identity in it, which could as well block its relay. Keeping it from retiring takes three Sybils for each person, and still needs the relay to die. The model was not run again.

On real processes, one run each and after the six mends, these passed: the trials `nodes-crash`, `disks-in-turn` and `hostile-relays`, the three tests of mixed versions, and outsider's `greedy`. The six faults
themselves were shown within a package's tests, and not on a whole network.

## Tests that had become weaker

Three of the changed tests proved less than before, and are restored. `TestVectors` no longer opened the reply's payload. `TestAnEarlierSessionEndsWithItsLastStream` no longer saw the socket's claim given back.
`TestOnlyTheRouterIsCalled` passed without comparing addresses on a machine behind no router. The other changes are as strict, or their mechanism is gone.

`TestRelayThatWasBusyGetsItsStatusAgain` failed in 13 of 50 runs before the cuts, and in 14 after, and mostly hung as it did. In two of each the portal waited 4 s to repeat a status message; it now tries once more first. In the rest the test
also delayed a probe's bytes, so that the relay took the whole uplink for slow, and excused the late message. It now delays only status messages, with the same limits, and passed 150 of 150.
Later it failed in about 5 runs of 60, by its own mistake. It stopped delaying messages before it checked that the relay was not listed, and a prompt repeat could register the relay during that lookup. It now checks first. A second reader found it as strict: it failed 18 of 18 runs with only two repeats, and 10 of 27 without the extra one.

**A second reading.** The new test fails as it should: in 4 of 30 runs without the extra repeat, 4 of 4 with only two repeats, and 3 of 3 if the relay takes late messages. The old one failed 5 of 30 on the mended code. In the
four that were traced, the relay took a message 740 ms old because its one measured round trip took 700 ms or more. That is the relay's rule, so the test's premise was wrong; but the rule is also a limit, now in
[protocol-relay.md](../docs/protocol-relay.md#7-limits). The old workload is back as `TestRelayWhoseWholeUplinkWasSlowRegisters`, with the same 3 s. Both passed 80 of 80.

## Not tried

Cutting the power of real machines, and floods against the portal's loop or the `udp` carrier.
