- A poll of the council that was interrupted after a round reported success: a voucher could be saved with too few signatures, and a
  check-in crashed the client. Found by `clients.toml`. `TestAnInterruptedPollIsNoSuccess`.
- A gateway that sat on the council's answers put the client's clock back, and a registration was returned 2.1 s after its lease (P2).
  Leases are now judged by the latest that the time can be. Found by `hostile-gateway.toml`. `TestAGatewayCannotStretchALease`.
- A lookup's last round could get only digests of a new record, and so end without a majority in a healthy row with one liar. It now
  asks for records. Found by the simulation's seed 1346. `TestTheLastRoundFetchesRecords`.
- At twice its peak rate a gateway answered every post too late, so its goodput was nil. It now sheds by processor lag.
  Found by `bench overload`. `TestTheGovernorSettlesNearCapacity`.
- A portal that the council had removed kept its relays, whose registrations then lapsed. It now stops, so that they move.
  Found by, and kept fixed by, `TestReplacingGatewaysAndPortalsKeepsIdentities`.
- An entry that reached only one council member was never decided: the others had no reason to start a block. Heartbeats now
  say who wants one. Found by the ledger's restart tests. `TestEntryThatReachedOneMember`.
- A roster was published one block before its council took over, so stopping a replaced member at once could stall the
  council for good. Found by, and guarded by, the council's `TestReplaceMember`.
- A newcomer dropped its link's gateways as soon as it had a roster. If that roster was a version behind and its gateways
  were blocked, the newcomer had none left. Found by `TestClientReachesAGatewayOnlyThroughNginx`.
  `TestALinksGatewayOutlastsARosterThatLacksIt`.
- One gateway could say that every replica was busy for a minute, and keep a client away 45 s after a heal (P1). A wait asked for in
  others' names is now 4 s at most, and any wait for a lookup 15 s. Found by `hostile-gateway.toml`. `TestAGatewayCannotSendAClientAway`.
- Knocking out the relays of open homes spent a lane's budget at no price, after which every re-hop was refused though the reserve
  had relays. That now counts as spoilage, and a lane overdraws sooner than refuse. Found by `greedy.toml`.
  `TestKnockingOutOpenHomesRaisesThePriceAndStrandsNobody`.
- A lookup that took 17 s left the time in such doubt that it dropped a live entry, and still claimed to be whole (P1). It now asks for a
  retry. Found by the random schedule kept as `found-881310527.toml`. `TestASlowLookupDoesNotClaimThatALiveEntryIsGone`.
- A relay that returned straight to its ingress never heard of a new sibling portal, and was stranded when the old ones were
  replaced. Siblings now come with every `Welcome`. Found by `TestReplacingGatewaysAndPortalsKeepsIdentities` on two cores.
  `TestRelayHearsOfANewSibling`.
- Three portal restarts in quick succession made clients shun a working relay and pay for a new home. Found by
  `TestReplacingGatewaysAndPortalsKeepsIdentities` on two cores. `TestRestartingPortalsAreNoBlock`.
- With the council down, nodes that restarted with wrong clocks told relays the wrong time, and outvoted the peers that knew it (P1). A node
  now tells no time until its own is confirmed, and prefers peers whose time is. Found by `clocks.toml`.
  `TestNodesWithWrongClocksDoNotOutvoteThoseThatKnowTheTime`.
- A portal cut off from its relays alone reported them all gone as the link healed. Probes now start again then.
  Found by, and kept fixed by, `TestTroubledPortalLosesNoRelay`.
- A portal answered "alive" from a cache for a relay that had died a second before. `TestDemandedProbe`.
- A relay whose address changed attached again with its old ticket, and never noticed. `TestNewAddressIsANewRelay`.
- A relay whose portal restarted while the council was down stayed with a sibling that had no grants for it.
  `TestPortalRestartsWhileTheCouncilIsDown`.
- On slow or lossy links, live relays were reported gone and their homes refilled. Found by `portals-cut.toml`.
  `TestPoorLinksLoseNoRelay`, `TestSlowRelayIsNotGoneAndDoesNotThrash`.
- A relay that returned after its successor was seated registered beside it (P5). It now stands by. Found by `relays-cut.toml`
  and `relays-crash.toml`. `TestReturningRelayStandsBy`, `TestReplacedRelayDoesNotRegisterOnItsReturn`.
- With the council down, relays took a wrong time from replicas or portals that had just restarted, and shortened a saved lease (P1)
  or stopped renewing. Found by `clocks.toml`. `TestWrongClocksWithoutTheCouncil`, `TestASavedLeaseIsNeverShortened`.
- Every carrier that was dialed stayed in memory for good, so a portal grew with each probe, to 2.4 GiB in an overloaded
  `poisoned.toml`. Its WebSocket was dropped but not closed. `TestClosedCarrierIsFreed`.
- A council short of processor time served nobody at twice its capacity, and did not recover at once. Found by `brief/overload.toml`.
  `TestUsherClosesUnderStrainAndOpensAfter`; see 071.
- A council member that lost its disk, and was needed for a quorum, could stall the council: its own old prevote came back
  before it reached that step, so it never left it. Found by `TestForgottenVotes`, which failed within 14 runs in each of 12
  processes, and passed 240 of 240 after the fix. `TestSigner`.
- A puzzle whose challenge had gone stale, after two days' interruption or by a gateway's lie about the time, was offered to the
  council again until its voucher expired, four weeks on. It is now given up. Found by reading. `TestAPuzzleWhoseChallengeWentStaleIsGivenUp`.
- A node could join under its own key with another server's address and box, and that server answered its pings. So puzzles alone, with
  no address or uptime, filled rows with replicas that serve nothing. The council's ping now names the key. Found by reading.
  `TestANodeCannotBorrowAMembersAddress`, `TestANodeAnswersPingsOnlyForItsOwnKey`.
- One council member could make a portal keep, and cache, 256 grants for each of 16,384 relays that it had made up: over a gigabyte.
  Grants are now kept only for a relay with a ticket. Found by reading. `TestAMemberCannotFillThePortalWithGrantsForMadeUpRelays`.
- A desk admitted whoever named any TLS server's address and pin, so one puzzle bought a ticket and the hidden ingress with no listener.
  The pinned key must now sign the application. Found by reading. `TestAnApplicantCannotBorrowAListener`.
- A client could exhaust a portal's memory, at about 68 MiB a session, by uploading to destinations that do not read. Sessions now
  share a budget, and those that hold the most are ended. Found by reading. `TestHoardersAreEndedAndOthersSpared`.
- A sibling reported a relay gone that took over 8 s to leave a portal which could send but not hear. Found by schedule 138 of
  `TestRandomFaults`. `TestSiblingWaitsForARelayThatIsSlowToMove`.
- A portal that was short of processor time took live relays for dead, and 37 homes were shown a second one (P5). It now keeps count of how
  probes of relays that seem well are going, and reports nobody while a third are slow, or while its pings of the council are (043). Found by `brief/rush.toml` with each server on
  one core. `TestSwampedPortalLosesNoRelay`.
- Of two relays standing by, the newer was put in service, though members had never seen it and the older was well (P5). The one that
  lasted longest now comes first. Found by the schedule kept as `found-224569308.toml`. `TestTheStandbyThatMembersKnowComesFirst`.
- A call made just as a link closed reported its server busy, not unreachable. Found by one failure of `TestParcelsGoOnlyToListedServers`.
