# A restored council asks the gateways

**Problem.** One beacon ([120](120-one-beacon-for-an-epoch.md)) is not one directory. If nodes joined or died after the copy, the
restored council lists others. If members changed, it lacks the roster and the key as well. The second client's `churn` is
`rewind` with three nodes joining and one dying. With the coin, but without asking the gateways, six epochs had two certified
headers with the same beacon.

**Options.** Only the last was built.
- *Let mirrors take the newer header.* Then a region moves for some and not for others, which journal 005 rules out.
- *Have the operator say "this is a restore".* Whoever forgets gets the wrong answer, ten epochs later.
- *Have each member note what it signed.* That note is on the disk that was lost.
- *Ask the mirrors at every start.* Chosen. A header and a roster prove themselves, so one honest gateway is enough.

**How.** A member that starts asks every gateway for later rosters and for its headers. Until all have answered, it signs no
header that was due before it started; later epochs never wait. It never signs for an epoch for which it has seen a certified
header, and puts that header in its tick instead. The state takes rosters and headers from any one member. A list of nodes is too long
for an entry, so each member fetches it from a gateway or another member, and serves it from memory. Without that, a server with
an empty disk would never be offered those epochs.

A hostile gateway can say "none", which the others make good, or stay silent. Members wait one lease for the silent, and a network
that has never issued a directory waits for one try of 3 s. With a gateway that accepts and never answers, a council of four
founded itself and issued in 3.4 to 3.6 s (three runs).

Gateways and portals now compare the headers that they are offered with those they hold. A second certified one is logged as an
error, and fails the health check.

**Result.** `rewind` and `churn` pass, two runs each. In `churn` both gateways lose their disks two epochs after the restore.

**Mistakes.**
- The first version dropped the draft when it took a header. A hostile member sees the others' signatures before they are applied,
  so it could have "recalled" a header that was never lost, and left that epoch with no table anywhere. It could also pad a
  recalled roster's signatures until the state could not be saved. `TestLiarGainsNothingByRecallingEarly` has both.
- A mirror served a directory before it had saved it. Now that its disk is the record, it saves first.
- `TestRestoringACopyFromBeforeAnAmendment` failed in two of its first four runs. I first blamed that unsaved directory. In fact the
  test's client had moved to the other gateway, so it killed the council before the surviving gateway had the header: the second
  case below. Once it asked that gateway itself, it passed three runs of three.

**What is left.**
- An epoch gets a second directory if no honest gateway that holds the first answers within a lease of the restore, *and* its nodes or
  the members have changed since the copy. A censor who knows of the restore could flood the gateways for that long. Mirrors then
  raise the alarm, but nothing repairs those epochs.
- Gateways ask every 30 s. A directory that was issued in the council's last 30 s may have reached a node or a portal, and no
  gateway. If only hostile parties hold it, they can show its header and withhold its nodes, and that one epoch has no lookups.
- A copy is useless once fewer than a threshold of its members remain, since they must agree to the rosters that followed.
- A silent gateway delays by one lease the directories that fell due while the council was down.
