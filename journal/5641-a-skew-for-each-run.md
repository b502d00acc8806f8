# 5641: a skew for each run

**The problem.** A relay must answer no first flight twice, and tells old ones by their timestamps. So it needs a time that is certainly after its last run. With the council down and its portal rebooted, it has only two wall clocks. If those differ ([1431](bugs/1431-no-council-and-two-clocks.md)), or it has lost its disk ([2041](bugs/2041-no-council-and-two-lost-disks.md)), it answered nobody until the council returned.

| option | verdict |
|---|---|
| Take the time from gateways or nodes that ran on | It would cover every case. But two slow clocks and lying gateways would then have the relay confirm itself to a censor. That trades a wait for a hole |
| A new secret at each start | The portal's token, the members' backup and the escrow all hold the old one |
| Admit only the very millisecond of this run's registration, which clients already try | No change to clients, but a slow clock can meet an earlier registration's, about once in 200,000 renewals |
| **A random value for each run, which flights must carry** | Taken |

## The design

The value rides in the timestamp, as the ingress's already does, so no carrier changes. Each listener draws a **skew** of 130 to 290 years into the past. It admits a flight that is dated within the last hour less that skew, once, whatever it knows of the time.
A relay that has only a guess gives the skew in its registrations' extension, and in its application for the enroller's call. A client whose dials fail looks the relay up, as it did, and adds the skew to three dials in five, so that it meets each of its other guesses. It does not save it.

| party or fault | what it learns, or can do |
|---|---|
| a censor with recorded flights | One is answered again only if two runs' skews are within an hour or so: about one pair in a million |
| nodes and members | They see the skew, and so that the relay lacks the time. A flight needs the relay's secret too |
| the border | Nothing. Timestamps are encrypted |
| a hostile relay | A skew ahead is ignored. One behind only makes some of its own people's dials fail |
| an old or lost disk, a snapshot, a restore | Nothing is stored |
| a client that keeps a skew after the relay has restarted | Three dials in five fail, until its next question or lookup |
| a client or portal of revision 4 | It ignores the extension, or refuses the application, and is not served, as before |

**Cost.** Eight bytes in such registrations, and a subtraction for each flight.

## What we had wrong

We expected the two marked tests to pass. They do not: each has its portal lose its disk, to stand in for a reboot, and a relay that restarts meanwhile has no grant (limit 1454). It is not listed, so it can tell nobody its skew. Nor can one whose portal's clock is so far out that nodes refuse its leases. All three stay marked, as 2041.

The audit's schedule that found 2041, `portals-then-relays`, passed in one run.

**Tests.** `TestARelayServesAfterItAndItsPortalRebootWithOtherClocks`, which now removes just the saved time; `TestARelayThatHasLostAllItsDataServesOnEveryCarrierWithNobodyToTellItTheTime`; `TestASkewedFlightIsAdmittedOnceAndByOneRunAlone`.
