# 3402: Upgrading a network with people online

## The problem

The tests of old data stopped a network, or had one user. None had a lifeline with an account, a relay behind NAT, a relay on `tls`, or a block while the programs
were mixed. And nobody had followed the changelog as an operator would: its steps were spread over six places.

## The test

bb53a529's own program founds and runs four members, two gateways, two portals, a lifeline, eight nodes, and 17 relays: four behind NAT, four on each of `tls`, `tcp`
and `udp`, and a private one. Seven users sit behind routers of their own. They have 11 spares, of which one is a claimed invitation, and three invitations are unused.
One user is cut off from every relay and lives on the lifeline. Each fetches a page every second. Three are blocked while the members are upgraded, and an eighth arrives with an invitation.

At the end every member restarts. The council is asked for each home, and each spare must be unknown to it and then buy a home.

| one run of each, on two cores shared with a third network | servers first | users first |
|---|---|---|
| homes kept, of 7 | 4 | 4 |
| the other 3, which were blocked | one spare each | one spare each |
| spares still good, of the other 8 | 8 | 8 |
| unused invitations that work, of 3; used ones that are refused, of 3 | 3; 3 | 3; 3 |
| the private link, the lifeline's account, the volunteers' counts | kept | kept |
| longest without a page, for those not blocked | 5 s | 8 s |
| for those blocked while 0, 1 or 2 members were upgraded | 6 s | 146 s |
| for the one blocked once all 4 were | 234 s | 44 s |
| for the one on the lifeline | 234 s | 267 s |

The long waits end when the last program that the person needs has been upgraded. They measure the test's pace, and an operator's will be hours.

## What was wrong

| the changelog said | what happens | now |
|---|---|---|
| lifelines before portals, and portals before lifelines | Each order has a fault, but only in a wave | one sitting, in calm |
| (the guide) drain a portal first | An older portal cannot poll an upgraded council. Of four drains, one failed for that reason, and one ran out of the 5 s that it was given | do not drain this time |
| an older client "cannot upload" through an updated lifeline | It gets no page at all, since a request is an upload | it cannot use it |
| a relay on `tls` "keeps its contact and its seat" | Not under an older portal, if it is the one in three that has no listed name. The portal's check is refused, its people get a successor, and 80 s later it enrols again at another port | volunteers update last |
| the amendment tells relays to update | A private relay never said so, and nor would today's at the next revision: **bug 3401**, now fixed. Its status is set in another place than the others' | operators tell them |
| nothing about the time between members and portals | The council hears no portal, so it tells people to stay | stated |

## The relay with no name

The obvious cure is to let in a hello that has no name but a good hint. [2280](2280-a-name-that-no-scanner-has.md) had declined that, and on a second look it was right:

- A watcher could strip the name from any client's hello. Caddy refuses that, and the relay would answer. That would be a new way to tell a relay, for good, to spare a few weeks' trouble.
- Letting in only the portal is worse. It would then call the relay serving while older clients are refused, and under an older council they would pay. As it is, both fail, and the successor is free.

## Other checks

- **Witnesses' checkpoints.** The members are upgraded on disks from before three homes were given. With only the portals' old data, and again with only the gateways', each says that the council has gone back.
- **A slow operator.** The members, the gateways and one portal were upgraded, and the other portal was left for 290 s, which is over the 4 minutes after which a silent portal's relays are replaced. Nobody's home, relay or spares changed. That was one run, with no test kept, and it did not record which relays that portal had.

## Wrong guesses

The first full run said that the lifeline had forgotten its account: "24 MB of 20 are left". A lifeline rounds a balance of over 8 MB up to a multiple of 8, so that its front cannot follow a pass.
The test now gives 8 MB, where the figure is exact.

Upgrading relays one by one, and waiting for each, took 30 s apiece, since a relay in reserve that restarts is on probation again. The test takes the reserve together, and then the rest.

## Not covered

A network behind a CDN, a `web` relay, `standalone` from bb53a529, and a wave during the upgrade. The tests are in the timed suite, and take about six minutes.
