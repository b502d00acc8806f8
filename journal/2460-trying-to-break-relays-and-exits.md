# 2460: Trying to break the fixes to relays, exits and `--tun`

An independent model read the fixes of 432, 1404, 1455, 1895, 2061, 2081 and [2341](bugs/2341-a-blocked-volunteer.md), and aimed tests at them.

## Fixed

**One person could have a volunteer give up a good address.** 2341 rejected telling at the first payment for that reason, but one person is a quarter of a home of four. On the fake clock, one user's line lost the relay while the others browsed. The relay then failed its health check and asked for a new address, which would have cut the others off. It now says `blocked` only if it has heard no person since, or for a day. A censor who keeps a connection open from abroad can so hide a block, as was always the case before 2341. If the others are offline at the time it still says `blocked`, until a minute after one returns. `TestAVolunteerKeepsAnAddressThatOthersStillUse`.

**A closed network's name server made a sound portal send its relays away.** It refused `com`, `net` and `org`, and users' programs mostly ask for outside names. `--control-site` did not help, since it changed only the test of sites. The portal now also asks under each site that its operator names, and `none` ends both tests. `TestAClosedNetworkIsSoundIfItsOperatorNamesItsControls`.

**A portal could rest a relay for a month.** It cannot invent a count, but it gives the date too. So it could say that it was still January, and hand back January's. The relay now takes no count of a month that its own clock has left. A relay with a fast clock that loses its whole disk therefore loses its count. `TestAPortalCannotHandBackLastMonthsCount`.

**Benchmarks ran portals with the default control sites,** outside any namespace, and e2e's could send random names to the machine's resolver. Both now have `none`. By reading, every other portal in a test or script is in a namespace with no way out, has Varnia's own site, or is made in the test's process with no control sites.

## Open

| bug | what remains | why |
|---|---|---|
| 2460 | On Windows, a revocation by the first release, then a copy in place and the loss of `data`, revives the link | That release knows of no mark, and writes the key in place, so no file's ID changes. It needs a downgrade. The three later releases empty the mark, by reading |
| 2461 | A desktop that sends SIGTERM before systemd shuts down takes the `--tun` unit away, so the next boot is open | `kill` is documented to give the network back. Taking only Ctrl-C for that would end it, and leave a stopped service offline |
| 2462 | A dead exit says `ok` while no client tries it, if it connects and carries nothing, or if under half of tries fail | Controls run only on clients' failures, and send nothing |
| 2463 | If a sound egress reaches none of the default sites, one user's failures make it unhealthy for good | Its relays leave, so no client's success can end the doubt. Believing only controls that have once passed would miss an exit that was dead from the start |
| 2464 | A port that never reopens costs six hours. One that is flooded for 80 s is left for up to three minutes | The council keeps the address for the old identity ([2081](bugs/2081-a-port-that-closes.md)). The flood is by reading |
| 2465 | The new messages on the terminal, and the relay's page, are only in English | They are not among the translated phrases |
| 2466 | Windows, a restart under `--tun`, and `join` under a service manager were only imitated | There was no such machine |

**What the controls reveal.** Four bare connections every 10 s, or three random names, mark an egress as a portal's to its provider, its name server and those sites. A user of a quiet portal can bring that on, but learns the egress anyway. They leave by the egress, or by the bridge if there is one, so they show no ingress.

**A refusal can open a machine.** Without systemd, a boot script that runs `connect --tun` fails after the upgrade, and the machine stays online without the tunnel until `--open-after-restart` is added. The changelog has that step.

## What held

- A link-local query leaves by no way after a kill and a reload of the firewall, on real processes.
- By reading: a refusal of `--tun` opens no machine that was shut, and a relay that restarts at another door still goes back to its first.
- The changed tests of 1895, 2061 and 2081 demand all that they did, and more. Those of 1404 and of a router's other port now hold another claim, as the product does. The Windows variant of 432's test dropped a case, which is now the marked test of 2460. `TestARestingRelayGoesByTheCouncilsDate` had come to delete the second copy of the count, and now backdates it.

**Under load,** with the first two fixes, on eight shared cores at a load of up to 180: `lost-tls` passed. `portals-crash` was void, since asks began 19 s late. It showed 46 violations of P1 in 2,015 checks, and none of any other promise; those that the report proves were lookups of over 30 s. It was not run again.
With all the fixes, `relays-crash` passed.
