# Journal

For a contributor who wants to know why something is the way it is. Each entry records one decision or measurement: the problem, the
options, their numbers, and what failed. Entries describe the code as it was when they were written, and many use [older words](#old-words).
For what is true now, read [the docs](../docs/architecture.md). Entries for single bugs are in [bugs](bugs/README.md). Add each new entry to its folder's index, under the heading of its subject; a test checks that it is listed.

## The decisions that still hold

Read these first.

- [001](001-the-job-and-the-target.md) The main job is the wait of a person who has no working relay, quoted beside the share of relays that the censor knows.
- [900](900-the-client-decides-to-pay.md) The client alone decides to pay for a move, on a portal's signed facts. The ledger only checks. This is the central decision.
- [910](910-the-clients-evidence.md) It pays on evidence, and silence is none. Without any, it waits five minutes.
- [1020](1020-every-block-is-outwaited.md) Every block is outwaited for 5 s, even in a wave.
- [915](915-a-lifeline-of-plain-requests.md) A slow public lifeline carries the person meanwhile, so nothing irreversible is hurried.
- [2530](2530-the-stall.md) The lifeline is dialled as soon as a relay's answer is overdue, so traffic does not wait for the verdict.
- [2590](2590-tickets.md) A wave's public-key work is done in calm: clients get tickets, and [arm their vouchers](2560-armed-vouchers-and-bundles.md).
- [2591](2591-turns-and-held-questions.md) A member holds a question until there is news, so clients do not poll.
- [102](102-one-home-not-three.md) A person has one home, and no second relay.
- [301](301-a-home-is-retired-and-no-relay.md) A blocked home is retired, so its informer learns no more.
- [300](300-the-ladder-alone.md) People who keep being blocked climb a ladder of puzzles, and share homes only with others who did.
- [310](310-five-seats.md) A home has five seats, which bounds what one identity learns in an epoch.
- [255](255-a-contact-is-sealed-to-its-home.md) A relay's address is encrypted to its home, under a key that only a threshold of members can make.
- [003](003-one-hop-and-only-ciphertext.md) A lookup takes one hop, and nodes hold only ciphertext.
- [920](920-eight-replicas.md) Each region has eight replicas, and one rule for catching up.
- [240](240-cometbfts-own-node.md) The council runs on CometBFT's own node.
- [005](005-directories-and-grants-are-issued-ahead.md) Directories and grants are issued days ahead, so the network outlasts the council's outage.
- [931](931-a-quorum-of-witnesses.md) Portals and gateways witness the ledger, so a council that has gone back finds out. They [keep its sealed blocks](1407-successors-after-a-restore.md) too, so a restore loses nothing.
- [905](905-one-machine-for-a-relays-state.md) One pure machine decides whether a relay is alive.
- [2300](2300-one-scheduler.md) One pure scheduler chooses among gateways, fronts and addresses.
- [030](030-a-session-is-a-resumable-byte-stream.md) A session is a resumable byte stream, so a download outlives its relay.
- [995](995-a-site-of-its-own.md) The main carrier is a real TLS site that needs no domain, and [looks like Caddy](2280-a-name-that-no-scanner-has.md).
- [935](935-a-whole-network-on-a-fake-clock.md) Faults are tested on whole networks under a fake clock. [One seed](2740-a-seed-for-every-world.md) decides each such test, so that a failure can be repeated.

## Goals and first design

- [001](001-the-job-and-the-target.md) The main job, and the figure that measures it.
- [002](002-relays-and-clients-hop-together.md) Why a relay and its clients stay together from epoch to epoch.
- [003](003-one-hop-and-only-ciphertext.md) One-hop lookups, with only ciphertext on nodes, instead of Kademlia.
- [007](007-the-first-whole-path.md) The first working version, v0.1.0.

## The protocol

- [400](400-mixed-versions.md) Keeping old clients and relays working.
- [940](940-one-revision-and-the-old-ledgers.md) One revision, and opening the old ledgers.
- [2240](2240-the-rules-of-revision-4.md) One new set of the ledger's rules, and revision 4.
- [941](941-leaks-under-default-settings.md) Config files, secrets in errors, WebRTC, shares and expired certificates.
- [942](942-the-verdicts-before-revision-3.md) Each promise's verdict before revision 3.
- [943](943-waits-before-revision-3.md) The waits that were measured before revision 3.
- [3400](3400-tickets-from-the-document.md) The second client learns tickets from the document alone, and what that had wrong or left out.
- [3402](3402-upgrading-with-people-online.md) A whole network of bb53a529 is upgraded with people online. Nothing is lost, but the changelog's steps were wrong.
- [401](401-one-form-of-sealed-request.md) One form of sealed request.
- [415](415-an-attack-on-the-cuts.md) An attack on the cuts and on mixed versions: six faults, and what a paused machine costs.

## The council

- [004](004-the-council-runs-on-cometbft.md) Why the council runs on CometBFT.
- [005](005-directories-and-grants-are-issued-ahead.md) Directories and grants are issued days ahead. *Partly superseded by [310](310-five-seats.md)*.
- [050](050-cometbft-without-its-node.md) CometBFT's consensus without its node. **Superseded by [240](240-cometbfts-own-node.md)**.
- [240](240-cometbfts-own-node.md) Using CometBFT's node whole.
- [242](242-no-clock-in-a-block.md) Blocks that do not depend on any clock.
- [263](263-what-a-member-does-not-need.md) Cuts in the council that did not pay.
- [395](395-what-the-council-could-lose.md) More cuts in the council, and why CometBFT's block sync stays out.
- [291](291-a-wave-at-the-council.md) How fast the council answers 100,000 complaints.
- [311](311-one-poll-and-one-report.md) How a portal and the council stay in step.
- [312](312-no-standby.md) Why a very slow council counts as down.
- [970](970-the-councils-ceilings.md) Lifting the ceilings on vouchers, identities and snapshots.
- [972](972-ten-thousand-moves-a-second.md) What a move and a voucher cost a member, and how many moves a council holds.
- [2560](2560-armed-vouchers-and-bundles.md) Vouchers are armed in calm, and the proposer bundles short moves. What seven members then hold.
- [2590](2590-tickets.md) Tickets: symmetric keys got in calm, what they let a gateway link, and when a client does without.
- [2591](2591-turns-and-held-questions.md) A member answers in turns, holds questions without goroutines, and shares its room among gateways.
- [2900](2900-a-queue-for-a-whole-wave.md) A queue for a whole wave, and applying moves beside consensus.
- [3251](3251-a-members-garbage.md) Most of a member's garbage in a wave was copies of blocks and answers.
- [1602](1602-attempts-on-the-councils-open-bugs.md) Attempts on the council's open bugs.
- [5520](5520-new-keys-for-new-members.md) New shared keys when the members change.
- [5521](5521-the-councils-waits-that-stay-open.md) The council's waits that stay open.
- [1418](1418-vouchers-age-by-epochs-seen.md) Vouchers age by the epochs that the council has seen.
- [4880](4880-the-rules-of-revision-5.md) The rules of revision 5, and what they cost in the model.

## Old disks and restores

- [051](051-a-member-does-not-believe-its-disk.md) What a member does when its disk may be old. **Superseded by [241](241-one-rule-for-old-disks.md)**.
- [101](101-noticing-a-restore.md) Detecting a restore from what portals remember. **Superseded by [245](245-a-restore-is-declared.md)**.
- [121](121-a-restored-council-asks-the-gateways.md) A restored council fetches directories from the gateways. **Superseded by [245](245-a-restore-is-declared.md)**.
- [241](241-one-rule-for-old-disks.md) One rule for old disks, using checkpoints.
- [245](245-a-restore-is-declared.md) Operators declare a restore.
- [246](246-a-seat-that-was-never-used.md) A restore drops seats that were never used.
- [247](247-a-declaration-is-for-good.md) A declared restore cannot be withdrawn.
- [930](930-eras-have-names.md) Each era has a random name, and is ordered by its date (bugs 110, 227 and 343).
- [931](931-a-quorum-of-witnesses.md) Overlapping quorums of portals and gateways, in place of waiting for everyone (bugs 109, 207 and 342).
- [932](932-rollbacks-that-nobody-can-see.md) Why 90, 109 and 317 are limits. *Partly superseded by [951](951-which-limits-hold.md).*
- [933](933-the-council-remembers-revocations.md) The council remembers revoked private links. What is left of 214 is a limit, as is 200. *Partly superseded by [951](951-which-limits-hold.md).*
- [1407](1407-successors-after-a-restore.md) A restore lost all since its backup; witnesses now keep the blocks.
- [4800](4800-whole-needs-a-proof.md) A restore is whole only with a proof, searches every log, and signs no loss unasked.
- [5480](5480-receipts-for-a-lone-server.md) A lone server's clients keep receipts, which give them their homes back if its disk is lost.
- [5361](5361-witnesses-trade-blocks-for-a-snapshot.md) A witness drops old blocks only for a later snapshot, so no backup is too old.

## Threshold cryptography

- [120](120-one-beacon-for-an-epoch.md) One beacon for each epoch, even after a restore. *Partly superseded by [250](250-one-ceremony-from-a-library.md)*.
- [135](135-tags-under-one-portals-key.md) Counting relays by address without seeing addresses. *Partly superseded by [250](250-one-ceremony-from-a-library.md)*.
- [248](248-a-rogue-dealer.md) Stopping one dealer from choosing the council's key.
- [250](250-one-ceremony-from-a-library.md) Key generation from drand/kyber.
- [251](251-a-dealer-and-an-absent-member.md) What a hostile dealer can do to an absent member.
- [252](252-tags-still-need-a-shared-key.md) Why address tags need a threshold key.
- [255](255-a-contact-is-sealed-to-its-home.md) Encrypting a relay's address to its home.

## Assigning people to relays

- [020](020-lanes-and-a-price.md) Budgets and prices for new homes. **Superseded by [300](300-the-ladder-alone.md)**.
- [021](021-one-relay-and-a-quarter-in-reserve.md) One relay for each home, and a quarter in reserve. *Partly superseded by [302](302-how-large-a-new-home.md)*.
- [022](022-re-hoppers-are-mixed.md) Mixing people who move. *Partly superseded by [303](303-following-and-small-homes.md)*.
- [023](023-seating-a-crowd.md) Seating a crowd after many relays die. *Partly superseded by [302](302-how-large-a-new-home.md)*.
- [042](042-a-returning-relay-stands-by.md) A relay that returns waits behind its successor.
- [100](100-a-seat-is-never-taken-back-unasked.md) Three seats, of which the last was revocable. **Superseded by [310](310-five-seats.md)**.
- [102](102-one-home-not-three.md) Why a person has one home and not three.
- [104](104-what-puzzles-can-buy.md) What a censor can buy with puzzles, and whom the defences strand. *Partly superseded by [300](300-the-ladder-alone.md)*.
- [134](134-the-council-counts-relays.md) Limits on fake relays.
- [136](136-retirement-ends.md) Retiring a relay for a fixed term. **Superseded by [301](301-a-home-is-retired-and-no-relay.md)**.
- [137](137-an-operators-share.md) Limiting one operator's share of homes. **Superseded by [230](230-what-one-portal-can-invent.md)**.
- [138](138-flooding-the-ingresses.md) The effect of flooding portals.
- [186](186-retirement-beside-peers.md) Retiring a relay by comparison with its peers. **Superseded by [301](301-a-home-is-retired-and-no-relay.md)**.
- [200](200-dues-and-a-ladder-wait-in-history.md) A seating with recurring fees, not shipped. **Superseded by [300](300-the-ladder-alone.md)**.
- [230](230-what-one-portal-can-invent.md) What one portal gains by inventing relays.
- [231](231-a-relay-comes-back-to-its-home.md) A relay may always return to its home.
- [232](232-a-relay-applies-from-its-address.md) A relay must enrol from its own address.
- [300](300-the-ladder-alone.md) The ladder of puzzle efforts.
- [301](301-a-home-is-retired-and-no-relay.md) Retiring homes instead of relays. *Partly superseded by [305](305-the-censors-best-answers.md)*.
- [302](302-how-large-a-new-home.md) The size of a new home.
- [303](303-following-and-small-homes.md) Small homes for people whom the censor follows.
- [304](304-the-councils-memory.md) Forgetting identities that have moved.
- [305](305-the-censors-best-answers.md) The censor's best strategies against the ladder.
- [306](306-small-homes-and-the-reserve.md) Keeping small homes from draining the reserve.
- [307](307-idle-relays-and-volunteers-caps.md) Idle relays, and volunteers' caps.
- [308](308-the-ladders-figures.md) The model's results for the ladder.
- [407](407-the-models-tables-at-d4b81a6.md) The full tables of those results, with targets and bounds.
- [3460](3460-the-models-tables-at-d5c9b463.md) Those tables again, with phones that rest between spares.
- [310](310-five-seats.md) Five seats that are never revoked.
- [1060](1060-a-shift-for-a-part-time-relay.md) A shift for a part-time relay, and the handover when one stops.
- [1061](1061-a-lane-for-open-ports.md) Scarce open ports have a lane of their own.
- [1062](1062-the-followed-and-the-unlucky.md) People who only lost a relay are kept apart from those who are followed.
- [1063](1063-spreading-a-crowd.md) How far a crowd can be spread for nothing.
- [2680](2680-second-rounds.md) Someone who is sent to a blocked relay leaves it for one that the crowd has tried. A shorter round was built, and withdrawn.
- [3250](3250-homes-prepared-for-a-crowd.md) A crowd's homes are prepared during its 5 s. Scouts were tried again, and lost again.
- [1434](1434-homes-out-of-seats.md) Homes that are out of seats: short seats, and the vacated seat that lost.

## Puzzles

- [3080](3080-spares-in-time.md) A spent spare is made good in minutes only for those blocked hours apart, since a wider rule helped two censors.
- [091](091-a-stamp-makes-junk-dear.md) Making wrong solutions expensive to send. **Superseded by [139](139-every-hash-costs-a-search.md)**.
- [139](139-every-hash-costs-a-search.md) Making every hash that a checker computes cost the sender more.
- [140](140-the-best-stamp-goes-first.md) Checking the best-stamped solutions first.

## Nodes and lookups

- [006](006-a-lookup-is-one-post-of-five-parcels.md) Fitting a lookup into one small request.
- [032](032-what-a-lookup-costs.md) The processor cost of a lookup, against Kademlia.
- [060](060-catching-up-and-repair.md) How a replica catches up after a restart. *Partly superseded by [330](330-a-replica-only-fetches.md)*.
- [141](141-a-place-on-the-list.md) Admitting nodes slowly, by network.
- [262](262-directories-as-files.md) Caching directories as files.
- [330](330-a-replica-only-fetches.md) A simpler exchange between replicas.
- [920](920-eight-replicas.md) Eight replicas, and one rule for catching up.
- [921](921-what-eight-replicas-leave.md) The limits that eight replicas leave: 100, 146 to 148, and 213. *Partly superseded by [951](951-which-limits-hold.md).*
- [960](960-notices-at-the-replicas.md) Portals tell the replicas who serves, so that old grants list no replaced relay.
- [961](961-even-shards.md) The last of an odd number of replicas sits out.
- [2650](2650-a-lookup-that-began-again.md) A lookup keeps its replies, and a client keeps to few gateways.
- [2651](2651-what-nodes-pay.md) Notices are appended, and relays probe their replicas.

## Time

- [115](115-nodes-have-no-say-in-the-time.md) Why nodes cannot tell a client the time.
- [260](260-a-majority-of-the-roster-sets-the-time.md) The council's time needs a majority of all members.
- [292](292-a-pause-must-not-move-the-time.md) A paused member must not shift its clock.
- [925](925-a-time-that-never-goes-back.md) After a large jump the council waits for its operators, so the time is never set back. *Partly superseded by [951](951-which-limits-hold.md).*
- [962](962-who-ran-on-keeps-the-time.md) A node does not follow the council back, and half of the portals move the time only a little.
- [926](926-late-is-not-down.md) A lookup asks all who can tell the time at once, and waits for late replicas.
- [927](927-what-no-clock-can-tell.md) Which of the clocks' bugs are limits, and a relay's horizon. *Partly superseded by [951](951-which-limits-hold.md).*

## The client

- [008](008-ask-why-while-still-dialling.md) Asking the council while still dialling. *Partly superseded by [195](195-one-request.md)*.
- [116](116-slow-is-not-dead.md) Timeouts that allow for slow lines.
- [117](117-a-link-only-says-where-to-ask.md) Limiting what a forged link can learn.
- [131](131-full-is-an-answer.md) Telling a full relay from a blocked one.
- [162](162-one-race-for-a-move.md) Moving without repeating the search. **Superseded by [280](280-one-state-machine.md)**.
- [185](185-asking-for-a-carrier.md) Asking for a relay on another carrier.
- [187](187-frozen-lines.md) Networks that freeze each connection after 16 KB. *Partly superseded by [222](222-what-broke-the-deadline.md)*.
- [195](195-one-request.md) One request that returns a successor or a new home. *Partly superseded by [290](290-one-rule-for-paying.md)*.
- [196](196-on-a-rough-line-count-packets.md) Sending fewer packets on lossy lines.
- [198](198-a-carrier-in-doubt.md) Looking for a new connection before giving up the old. *Partly superseded by [280](280-one-state-machine.md)*.
- [220](220-one-deadline.md) A deadline for leaving a relay that carries nothing. *Partly superseded by [222](222-what-broke-the-deadline.md)*.
- [221](221-an-identity-before-its-relays.md) Saving an identity before opening its registrations. *Partly superseded by [255](255-a-contact-is-sealed-to-its-home.md)*.
- [222](222-what-broke-the-deadline.md) Five attacks on that deadline.
- [280](280-one-state-machine.md) The client as one state machine.
- [282](282-the-former-relay.md) Keeping the former relay as a candidate.
- [285](285-one-hedged-post.md) Hedged requests, and retries that do not feed an overload.
- [286](286-what-the-request-layer-could-not-lose.md) Cuts in the client's request layer.
- [380](380-what-the-client-could-lose.md) More cuts in the client. It supersedes 286 on saved headers and shards.
- [1071](1071-a-tun-that-fails-closed.md) Carrying the whole device: failing closed, DNS, and changes of network.
- [1072](1072-a-stack-that-holds-nothing.md) The TUN's memory and speed.
- [430](430-one-port-and-a-direct-list.md) HTTP on the proxy's port, and destinations that go direct.
- [432](432-an-idle-client-hangs-up.md) An idle client closes its connection, and what a phone can tell it.
- [967](967-a-waiting-clients-work.md) What a waiting client added to an overload, the round trips that it now saves, and the targets that it still misses.
- [1022](1022-what-grew-with-the-wait.md) The work that grew with a client's wait, and a slack that outlived its cause.
- [1024](1024-slack-and-a-waves-tail.md) Two bounds on slack, and a tail that was not explained.
- [1130](1130-the-bound-on-slack.md) That tail is explained, and the bound on slack is kept.
- [1131](1131-late-lookups.md) Which waits of a lookup a shaky line does not force.
- [1134](1134-old-against-new.md) The waits, timed in turn with 2c2c532b.
- [912](912-claiming-an-invitation.md) An invitation is claimed as soon as it is opened.
- [990](990-links-that-survive-pasting.md) Links are base32, and end where their checksum fits.

## Paying for a move

- [900](900-the-client-decides-to-pay.md) The client decides to pay, and the ledger only checks. Why bug 323 is a limit.
- [290](290-one-rule-for-paying.md) When a voucher is spent.
- [281](281-four-ways-to-pay-by-mistake.md) Four ways in which clients spent vouchers by mistake.
- [910](910-the-clients-evidence.md) The evidence on which a client pays, and what a joint simulation found in it.
- [911](911-what-no-client-can-tell.md) Why what is left of bugs 44, 162, 281 and 322 cannot be fixed. *Partly superseded by [951](951-which-limits-hold.md).*
- [965](965-a-wave-or-one-path.md) A fault of one path is outwaited. Only a wave of blocks, which members count, is left at once. *Superseded by [1020](1020-every-block-is-outwaited.md).*
- [966](966-no-room-and-mute-gateways.md) A relay must tell its portal that it has no room, and a client looks past gateways that ignore pings (bug 322).
- [1020](1020-every-block-is-outwaited.md) Every block is outwaited for 5 s, even in a wave (bug 324).
- [1021](1021-other-wasted-vouchers.md) Vouchers spent on a silent portal's account or a dead successor's, and sound relays that were found gone.
- [1133](1133-a-block-that-others-have-seen.md) Why a block that others have seen is outwaited afresh.
- [1132](1132-the-tail-on-rough-lines.md) Why a few people on rough lines wait for minutes.
- [2500](2500-trials.md) Where a client's seconds went in a wave, and trials in place of a steady line. *Partly taken back by [4413](bugs/4413-time-that-was-not-watched.md)*.
- [2501](2501-late-arrivals.md) People who come after a block borrow the wait of those who left. *Withdrawn by [4412](bugs/4412-a-short-fault-at-a-launch.md)*.
- [4841](4841-no-slack-at-the-end-of-a-lease.md) Why a lookup still returns a lease that has under a slack left.
- [2263](2263-avoid-a-look.md) People who lost UDP paid for more relays over UDP.
- [2841](2841-what-a-round-costs.md) What a round costs, round trip by round trip, and why a busy gateway multiplied it.
- [3222](3222-two-rounds-on-real-processes.md) Two rounds on real processes: the client adds almost nothing to what its rule allows.

## Gateways, fronts and CDNs

- [991](991-a-gateway-signs-its-fronts.md) A gateway signs its own fronts, portals pass them on, and a client has several ways to each.
- [992](992-requests-as-dns-queries.md) With consent, requests go as DNS queries while every front is blocked.
- [1030](1030-a-resolver-proves-its-address.md) A resolver proves its address, so DNS amplifies nothing and its bounds are shared.
- [1891](1891-no-survey-of-fronts.md) No survey of fronts (bugs 441 and 1448).
- [2220](2220-servers-need-no-front.md) Servers reach a gateway by its own name.
- [2300](2300-one-scheduler.md) One pure scheduler, with one budget, for gateways, fronts and addresses.
- [2301](2301-a-bad-way-spoils-a-good-one.md) A banned name spoilt its neighbours, and a front's first address hid the rest.
- [2302](2302-overload-was-called-censorship.md) Overload was called censorship.
- [2303](2303-domains-in-reserve.md) A gateway replaces blocked domains of its own from a secret reserve, at a bounded pace.
- [2420](2420-a-passing-cut-cost-a-term.md) Terms made a passing cut cost 30 s, and could crash the client; a dropped dial lost its turn.
- [2422](2422-reports-and-the-reserve.md) False reports took away a front that no censor could block.
- [2423](2423-what-is-open-at-the-fronts.md) Other forms of the fronts' faults: what held, and what is open.
- [2322](2322-a-route-that-is-not-in-use.md) A change to a route that is not in use dropped a lifeline, and put off a move.
- [2320](2320-few-connections-to-the-origin.md) A CDN allows few connections: the lifeline finds the ceiling by itself.
- [2321](2321-a-cdns-other-limits.md) Small bodies, refusals, `Retry-After`, idle connections, clients' addresses and `/healthz`.
- [2652](2652-a-gateways-cost.md) A gateway serves HTTP/2 itself, and lets a wave wait its turn. *Partly superseded by [4562](4562-back-to-net-http.md)*.
- [4562](4562-back-to-net-http.md) Back to package http for HTTP/2, what it keeps that no handler sees, and the cost.
- [3280](3280-late-gateways-were-asked-twice.md) Late gateways were asked twice: one allowance of 2 s, and why lookups have none.
- [3370](3370-few-connections-to-a-gateway.md) A gateway parks requests to free a CDN's connections, and a front's `Retry-After` is tested (bugs 2429 and 2431).
- [3372](3372-borders-and-cdns-checked-again.md) The cases of borders and CDNs, run again, and what is still not so.

## The tunnel

- [030](030-a-session-is-a-resumable-byte-stream.md) Sessions as resumable byte streams, instead of QUIC.
- [031](031-windows.md) Flow-control windows. *Partly superseded by [385](385-what-the-tunnel-and-the-relay-gave-up.md)*.
- [194](194-the-credit-that-yamux-forgets.md) A workaround for go-yamux's flow control. **Superseded by [385](385-what-the-tunnel-and-the-relay-gave-up.md)**.
- [295](295-a-session-outlives-a-move.md) Keeping downloads alive across portals.
- [296](296-what-the-tunnel-and-the-relay-keep.md) Cuts in the tunnel and the relay.
- [385](385-what-the-tunnel-and-the-relay-gave-up.md) Cuts that have a cost: yamux's windows, a smaller BBR, and UPnP alone.
- [431](431-udp-in-streams.md) Carrying UDP, with one stream for each target.
- [985](985-no-worse-than-a-direct-connection.md) No timer ends a half-closed connection. What is left of bugs 326 and 336, a direct connection loses too.
- [986](986-one-multiplexer.md) One multiplexer replaces yamux, in sessions and uplinks.
- [987](987-a-call-beside-a-download.md) During a call, a session keeps little more in flight than fills the line.
- [1040](1040-a-crowd-at-a-udp-relay.md) A `udp` relay that is behind refuses a crowd with signed datagrams.
- [1162](1162-a-crowd-at-a-tls-relay.md) A `tls` relay answers hellos in order, and skips those that were given up.
- [1041](1041-a-clients-memory.md) A client bounds its garbage, and holds less for stalled downloads.
- [1042](1042-without-bbr.md) The service loads BBR, and a relay without it takes `udp`.
- [1043](1043-the-nearest-of-three.md) A relay takes the nearest of three portals, which its secret fixes.
- [1044](1044-the-tunnel-on-quiet-cores.md) The tunnel beside Hysteria on quiet cores: what gained, and what still misses.

## The lifeline

- [915](915-a-lifeline-of-plain-requests.md) A stream of plain requests, and why portals dial the lifeline.
- [916](916-a-pass-is-a-pseudonym.md) Admitting people without learning who they are, and why passes are not blind.
- [917](917-what-the-border-sees-of-a-client.md) What two habits of the client, and the lifeline, show a censor at the border.
- [1151](1151-accounts-are-saved-ahead.md) A lifeline saves its accounts ahead, so a crash renews nothing.
- [2530](2530-the-stall.md) The stall from a block to the next byte, and what an early lifeline costs.
- [2531](2531-a-lifelines-cost.md) What a person costs a lifeline, in requests and processor time.

## Portals and relays

- [040](040-one-trunk-for-each-relay.md) One connection from each relay to its portal.
- [041](041-a-portal-doubts-itself-first.md) A first rule for declaring a relay gone. **Superseded by [110](110-silence-counts-only-beside-controls.md)**.
- [043](043-a-swamped-portal-judges-nobody.md) An overloaded portal must not declare relays gone. *Partly superseded by [110](110-silence-counts-only-beside-controls.md)*.
- [110](110-silence-counts-only-beside-controls.md) Declaring a relay gone only while others answer. *Partly superseded by [163](163-hostile-controls.md) and [181](181-no-heartbeat.md)*.
- [111](111-a-portal-knows-only-its-own-relays.md) Limiting what a stolen portal reveals.
- [155](155-a-port-at-home.md) Port mapping on home routers. *Partly superseded by [228](228-nat-pmp-from-a-library.md) and [332](332-small-cuts-around-the-edges.md)*.
- [163](163-hostile-controls.md) Making that rule withstand hostile relays.
- [180](180-a-quiet-desk-and-ingress.md) Hiding a portal's listeners from scanners.
- [181](181-no-heartbeat.md) Pinging relays on demand, with no heartbeat.
- [182](182-an-idle-portal.md) The cost of idle relays to a portal.
- [227](227-an-old-link-and-an-exit-status.md) A relay forgets its portals when its link changes.
- [228](228-nat-pmp-from-a-library.md) NAT-PMP from a library, and no PCP. **Superseded by [385](385-what-the-tunnel-and-the-relay-gave-up.md)**.
- [322](322-relays-that-die-together.md) Reporting together the relays that die together.
- [901](901-budgets-for-successors-in-doubt.md) Budgets for successors of relays that may be alive, from the model.
- [905](905-one-machine-for-a-relays-state.md) One pure machine decides a relay's state, and the portal signs facts from it.
- [906](906-what-no-portal-can-tell.md) Why what is left of bugs 47, 49, 324 and 348 cannot be fixed. *Partly superseded by [951](951-which-limits-hold.md).*
- [945](945-a-spent-relay-stands-down.md) A relay that has spent its month stands down (bug 270). Why 293 is a limit. *Partly superseded by [951](951-which-limits-hold.md).*
- [946](946-who-may-spend-a-month.md) Each user's ration, sizing homes by what is left, and a censor that drains relays.
- [947](947-a-full-relay-calls-the-roll.md) A full relay calls the roll (bug 367).
- [1070](1070-an-exit-like-a-browser.md) An exit that reaches what a browser would.
- [1050](1050-holes-and-receipts.md) Relays behind NAT: calls through gateways, and why a dial counts only from its receipt.
- [1140](1140-lost-udp-and-short-lives.md) Lost UDP at a client or a portal, a reserve that cannot help, and a day of short lives.
- [1141](1141-whose-holes.md) Open bug 420: one member can use up a relay's holes.
- [1081](1081-portals-share-and-drain.md) Portals learn their siblings, even out their relays, and drain. The bound on one operator.
- [1082](1082-deny-lists-on-sighup.md) Deny lists, reloaded on SIGHUP.
- [1023](1023-a-relay-that-stands-still.md) Mere silence must last 5 s before a relay is gone.
- [1120](1120-slow-is-not-broken.md) A relay that waits for a processor says so, and is kept.
- [1895](1895-a-dead-exit.md) A dead exit.
- [2820](2820-what-an-exit-knows.md) What a portal knows of its exit: a vote for each user, and a warning where nothing is known (bugs 2462 and 2463).
- [2930](2930-sites-that-have-worked.md) A control that may never have been in reach no longer condemns an exit alone (bug 2463).
- [2931](2931-when-a-dead-relays-time-begins.md) A relay's silence is dated by the first traffic that it leaves unanswered.
- [2932](2932-a-dead-relay-behind-nat.md) Giving a dead relay behind NAT 7 s, and not 20, was built and switched off (limit 421).
- [2620](2620-handshakes-on-demand.md) A watched relay is dialled when a fact is needed.
- [2622](2622-what-siblings-cost.md) A portal hears only of its own relays.

## Carriers

- [103](103-what-a-stranger-sees.md) What a scanner and a border saw of the first version. **Superseded by [156](156-wiring-the-carriers-in.md)**.
- [150](150-no-flight-is-answered-twice.md) Refusing replayed handshakes.
- [151](151-first-bytes-ride-the-first-flight.md) Sending data in the first flight.
- [152](152-quic-with-bbr.md) QUIC with BBR for `udp`. *Partly superseded by [192](192-three-doubts-about-udp.md) and [385](385-what-the-tunnel-and-the-relay-gave-up.md)*.
- [153](153-shapes-and-the-rules-that-find-them.md) Varying packet sizes. **Superseded by [190](190-two-sizes-for-each-relay.md)**.
- [154](154-what-a-scanner-meets.md) What a scanner sees of a silent port.
- [156](156-wiring-the-carriers-in.md) Connecting the carriers to the roles.
- [170](170-which-stamp.md) Which timestamp a dialer sends. *Partly superseded by [331](331-a-dial-is-one-flight.md)*.
- [190](190-two-sizes-for-each-relay.md) Fewer packet sizes for each relay.
- [191](191-padding-through-a-front.md) Padding requests to a gateway.
- [192](192-three-doubts-about-udp.md) Fuzzing, fairness and the QUIC fork in `udp`.
- [193](193-the-carriers-on-real-processes.md) Measuring the carriers on real processes.
- [216](216-a-censor-tries-the-carriers.md) Attacks on the carriers.
- [225](225-measure-the-heap.md) Bounding a `udp` relay's memory. *Partly superseded by [229](229-the-flow-that-hoards.md)*.
- [226](226-datagrams-that-fit-every-path.md) Datagrams that fit every path.
- [229](229-the-flow-that-hoards.md) Dropping the `udp` flow that hoards memory.
- [331](331-a-dial-is-one-flight.md) One handshake for each dial.
- [995](995-a-site-of-its-own.md) A TLS carrier that needs no domain, and where its cover comes from.
- [996](996-surveying-the-line.md) Finding out what a line passes before paying.
- [997](997-a-braid-for-frozen-lines.md) Many short connections, for lines that freeze each.
- [1031](1031-first-bursts.md) Disguising the first bursts of `tls`, and what that costs.
- [1032](1032-frugal-connections.md) Frozen lines, on `udp` and at the front.
- [1033](1033-probers-surveys-and-one-port.md) What a prober and a survey still show, and one port for two roles.
- [1160](1160-large-replies-on-frozen-lines.md) Rosters come in parts on a line that freezes, and the lifeline changes its connections.
- [1161](1161-what-a-prober-and-a-survey-give-away.md) Bugs 440 and 441: a prober fills a relay's bounds, and a survey marks a client.
- [1163](1163-lost-queries.md) Bug 443: lost DNS queries keep a person with a blocked relay.
- [1892](1892-a-border-that-blocks-tls.md) A border that blocks `tls`.
- [2280](2280-a-name-that-no-scanner-has.md) Every relay on `tls` is Caddy, with a name that no scanner has.
- [2281](2281-a-second-way-to-the-same-relay.md) A client tries a second way to the same relay before it pays. *Only by agreement since [4252](bugs/4252-no-dial-without-tls.md)*.
- [2282](2282-only-an-answer-is-progress.md) A block in one direction was noticed late, or never.
- [3371](3371-a-bad-line-is-no-reason-to-drop-tls.md) Loss, or a proxy's early "connected", no longer brings a dial without TLS (most of bug 2442). *Superseded by [4252](bugs/4252-no-dial-without-tls.md)*.
- [5560](5560-counting-calls-by-a-pass.md) A refused call comes again with a pass, and a relay's sessions share one supply of unanswered attempts.

## Overload and quotas

- [052](052-members-shed-the-same-clients.md) Members shed the same requests. **Superseded by [210](210-one-gate.md)**.
- [062](062-overload.md) Shedding load at a gateway. **Superseded by [210](210-one-gate.md)**.
- [071](071-the-gateway-holds-back-the-crowd.md) Gateways hold back what the council cannot take. **Superseded by [210](210-one-gate.md)**.
- [130](130-fair-shares-in-a-tree.md) Hierarchical fair shares.
- [132](132-places-for-strangers.md) Limits on unauthenticated connections.
- [210](210-one-gate.md) One admission rule for every role.
- [975](975-overload-that-fed-itself.md) The collapse of a starved wave, and a budget for a portal's checks.
- [976](976-a-portal-and-a-gateway-at-full-size.md) A portal and a gateway at full size, and at ten times their capacity.
- [2621](2621-a-starved-portal.md) A starved portal recovers: turns, a turnstile, and no refusals by the clock.
- [977](977-where-a-waves-wait-goes.md) The steps of the wait in a wave, and what notices cost.
- [261](261-limiters-that-are-not-twins.md) Why the limiters were not merged.
- [390](390-what-the-servers-could-lose.md) Cuts in the portal, node, gateway and limiters.
- [971](971-finish-what-was-begun.md) An overloaded council serves follow-ups first, and spreads its hints.
- [1121](1121-the-trials-of-overload.md) The trials of overload, and why bugs 31 and 50 stay open.
- [2933](2933-a-portal-near-its-limit.md) What tipped two portals over in the whole country: fewer suspects, fewer dials, and less collecting.
- [3310](3310-a-slow-portal.md) A portal that is short of processors sends movers, lifeline calls and waiting relays to its siblings.

## Performance

- [072](072-where-the-crowd-waits.md) Where the wait went in the first version. **Superseded by [195](195-one-request.md)**.
- [167](167-people-who-are-online.md) Measuring people who are already connected.
- [211](211-where-the-processors-go.md) Servers' processor time for each ask.
- [321](321-where-a-waves-processors-go.md) Processor time in a blocking wave.
- [323](323-the-kernels-own-tcp.md) Emulated TCP compared with the kernel's.
- [406](406-measurements-up-to-f55731a.md) Earlier measurements, moved from the docs.
- [408](408-the-runs-at-3bf9b2c.md) The large runs at 3bf9b2c, including those that collapsed.
- [410](410-servers-short-of-processors.md) Servers that are short of processors, and a portal that keeps itself busy.
- [2382](2382-what-the-fixes-cost-in-a-wave.md) What the fixes of wrong answers cost in a wave: 6 s at p99.
- [2750](2750-the-wait-after-the-redesign.md) The wait after the redesign: `wave` and `blind-wave`, in turn with bb53a529.
- [3180](3180-three-waves-timed-again.md) `wave` and `blind-wave` timed again, and `rough-wave` at full size, where each run broke a promise.
- [3580](3580-the-final-timing.md) The waits and carriers of revision 4, against bb53a529, with one void run.
- [2532](2532-a-clients-processor.md) A client's processor time for one move.
- [2870](2870-a-clients-processor-again.md) A client's processor time again: shared hellos, and why BLS stays as it is.
- [2871](2871-a-starved-client.md) A starved client never backed off, because Go's timers jump the queue.
- [2872](2872-a-wave-at-the-doors.md) A wave at the lifelines' and gateways' doors, and why our HTTP/2 server stays.
- [3281](3281-what-is-left-of-a-phones-cost.md) What is left of a phone's cost, and a gateway's and a lifeline's on quiet cores.
- [5121](5121-what-the-fixes-cost-in-a-wave.md) What revision 5's fixes cost in a wave, and a fault that only the timing found.
- [5200](5200-the-councils-fifth-member.md) The council's fifth member: only a move's proposer verifies it, starved members lose their turns, and what gained nothing.
- [5140](5140-choosing-hosts.md) The rule by which the whole country's hosts are chosen, and what its rehearsals showed.
- [5144](5144-the-country-on-revision-5.md) The whole country on revision 5: void, with 99.95% back in 8 s and 90% on a relay in 15; what each change gained, and what stands in the way.
- [5146](5146-a-second-reading-of-the-speed-work.md) A second reading of the speed work's tests, and of three new limits that were not limits.
- [5440](5440-what-the-country-left-untraced.md) What the country's run left untraced: a killed portal, a fault of the checker, and a home that kept taking movers.
- [5681](5681-the-minute-on-rough-lines.md) On rough lines, controls keep off a slow lifeline. Keeping trials in the wallet gained too little.
- [5142](5142-a-second-reading-of-the-tests.md) A second reading of the tests that changed in revision 5: thirteen were looser.
- [5320](5320-the-way-to-the-first-byte.md) A failed lifeline doubled its neighbour's load, and a ping cost a round trip. Steering by strain is deleted.
- [5641](5641-a-skew-for-each-run.md) A relay that cannot trust the time has its flights dated by a random skew.
- [5640](5640-who-misses-a-portal.md) Gateways witness a portal that the council does not hear, so silence can count when nobody does.
- [5240](5240-a-stall-delays-and-loses-nothing.md) A stall no longer begins a fault's 5 s again, and what else grew with lateness.
- [5280](5280-the-time-that-a-portal-could-not-watch.md) A late portal makes up only for the time that it could not watch, and finds a death in 6 to 7 s and not 32 to 41.
- [5281](5281-trials-end-when-people-ask.md) A trial ends when its people ask about its relay, since the ledger cannot time it. Prepared homes gained nothing, and are gone.
- [5240](5240-a-stall-delays-and-loses-nothing.md) A stall no longer begins a fault's 5 s again, and what else grew with lateness.
- [5601](5601-overload-measured-again.md) A crowd drains through saturated gateways and portals. A gateway still misses 80% at ten times its capacity.
- [5600](5600-countersigned-fronts.md) The council countersigns fronts, in its ledger. A design without it failed on paper.

## The whole country

- [073](073-the-whole-country.md) Scaling to 2,000,000 clients.
- [237](237-clocks-links-and-floods-across-machines.md) Clocks, links and floods across machines.
- [980](980-rehearsing-the-surge.md) Rehearsing the surge at a tenth, on many machines.
- [1010](1010-the-whole-country.md) The whole country: a failed try, and two fifths of it.
- [1011](1011-work-that-nobody-awaits.md) A member's work that nobody awaits.
- [1012](1012-idle-streams-to-gateways.md) Idle streams to gateways.
- [1110](1110-the-whole-country-at-last.md) The whole country, run once: void, and why.
- [981](981-a-cheaper-varnia.md) A cheaper Varnia.
- [2361](2361-what-varnia-adds.md) What Varnia itself adds to a large run: memory, downloads, the warm-up and founding.
- [2362](2362-slow-motion.md) Slow motion.
- [2363](2363-unfit-machines.md) Finding an unfit machine before the wave, and what one person cut off costs.
- [2710](2710-where-the-time-goes.md) Where the time goes in the whole country's wave.
- [2711](2711-varnia-on-real-machines.md) Varnia on real machines: Go's runtime, founding, and why no probe finds the machine that will collapse.
- [2712](2712-a-twentieth-in-real-time.md) A twentieth of the country in real time, after tickets, held questions and the early lifeline.
- [2901](2901-five-times-the-wave.md) Five times the wave through real gateways, portals and relays: a void run.
- [2960](2960-the-whole-country-in-real-time.md) The whole country in real time: where the time goes after the redesign.
- [2961](2961-ten-thousand-nodes-on-failing-machines.md) 10,000 nodes on machines that lose power and links.
- [2962](2962-all-of-surge.md) All of `surge` in real time, after the mends.
- [3340](3340-a-harness-that-fits.md) Why a server had four of its eight cores, and how the country was packed to fit 2,048.
- [3341](3341-the-country-again.md) All of `surge` again, which starved members and hosts spoiled; NAT; 600,000; and a clean run on failing machines.

## How the tests work

- [061](061-the-seeded-simulation.md) The seeded simulation of replicas.
- [070](070-a-live-run-has-no-controller.md) Live runs without a controller.
- [080](080-judging-from-outside.md) An independent checker for the promises.
- [123](123-an-exact-search-for-addresses.md) Searching traffic for leaked addresses.
- [124](124-runs-that-prove-nothing.md) When a run is void.
- [125](125-schedules-that-broke-the-council.md) Trials for stalls and restores.
- [126](126-how-recent-a-silence.md) How recent a silence must be for P5.
- [165](165-a-fixture-that-hung-up.md) A flaky test fixture.
- [175](175-udp-across-the-border.md) Emulating UDP across the border.
- [176](176-what-the-scanner-counts.md) Checking P8 with a scanner.
- [177](177-a-lost-carrier-and-a-frozen-line.md) Emulating blocked carriers and frozen lines.
- [215](215-offers-from-outside.md) Checking offered vouchers with the second client. *Partly superseded by [290](290-one-rule-for-paying.md)*.
- [235](235-what-excuses-a-spent-offer.md) When the second client excuses a spent voucher.
- [236](236-the-second-client-on-every-carrier.md) The second client on all three carriers.
- [320](320-a-generator-behind-on-idle-cores.md) A load generator that fell behind.
- [935](935-a-whole-network-on-a-fake-clock.md) A whole network on a fake clock.
- [936](936-tiers-and-stages.md) Quick and slow tests, and CI's stages side by side.
- [1000](1000-tests-that-failed-once.md) Tests that failed once.
- [1100](1100-more-tests-that-failed-once.md) More tests that failed once, and the model run again.
- [2380](2380-a-gate-and-a-timed-suite.md) A gate that no slow host can fail, and a timed suite whose verdicts are kept.
- [2467](2467-the-suites-before-and-after.md) The tests before and after the two suites, and how a failure could pass.
- [2740](2740-a-seed-for-every-world.md) One seed decides each test on the fake clock.

## Test results and reviews

- [081](081-what-the-trials-found.md) What the first trials found.
- [082](082-the-promises-checked.md) The first full check of the promises. **Superseded by [270](270-the-promises-checked-again.md)**.
- [090](090-bugs-found.md) Bugs found, each with its test.
- [160](160-an-audit-of-the-checks.md) An independent audit of the checks.
- [161](161-ways-round-the-new-defences.md) An independent attack on the defences.
- [164](164-what-the-last-trials-found.md) Bugs found by random fault schedules.
- [166](166-four-defences-on-real-processes.md) Four defences tried on real processes.
- [197](197-what-the-trials-found-next.md) Bugs found after the carriers were added.
- [270](270-the-promises-checked-again.md) The promises checked after the council was rebuilt. **Superseded by [350](350-the-promises-checked-after-the-new-client.md)**.
- [340](340-an-attack-on-what-changed.md) An independent attack on the rebuilt client and seating.
- [350](350-the-promises-checked-after-the-new-client.md) The promises checked after the client was rebuilt. **Superseded by [375](375-the-promises-checked-after-the-ladder.md)**.
- [370](370-the-wave-measured.md) The wave, the rough scenarios and the six large trials, measured.
- [375](375-the-promises-checked-after-the-ladder.md) The promises checked after the ladder, and two faults that it found.
- [950](950-the-new-designs-on-real-processes.md) Moving, the lifeline, clocks and the upgrade, checked independently on real processes.
- [951](951-which-limits-hold.md) An independent check of the limits, and of whether fault tests are as strict as before.
- [952](952-four-last-wrong-answers.md) A removed portal's relays get time to fail over; bugs 109, 110 and 348.
- [955](955-the-second-half-on-real-processes.md) Notices, the multiplexer, `tls`, braids and fronts, checked independently on real processes.
- [956](956-which-new-limits-hold.md) A second independent check of limits and fault tests. Parts of 324 and 326 are open.
- [1003](1003-nat-and-the-whole-device-on-real-processes.md) NAT, the whole device and the operator's commands, checked independently on real processes.
- [1004](1004-checking-the-new-designs.md) An independent check of NAT, shifts, shares and the changed tests. A line that loses UDP waits 5 minutes.
- [1180](1180-the-final-check.md) The final check of revision 3. Sound relays were replaced after their portals restarted, and five bugs remain.
- [1190](1190-checking-the-last-changes.md) The last changes, checked independently. A lifeline waits only a second for its disk.
- [1150](1150-the-last-of-the-wrong-answers.md) Bug 210 is narrowed, the rest of 175 is a limit, and five suspected faults are now bugs with tests. Why 54, 78 and 293 stay open.
- [487](487-a-test-that-killed-too-soon.md) A test that killed replicas before a registration was saved.
- [488](488-the-promises-checked-at-the-end.md) A shortened outside check of the last code. It is later than 489 and 490.
- [489](489-trials-of-the-last-fixes.md) Varnia's trials of the last fixes. It is later than 492.
- [490](490-the-promises-checked-again.md) The outside check with every schedule, and the soak. It is later than 491.
- [492](492-varnias-trials-at-the-end-of-the-round.md) Varnia's trials while the last fixes came in.
- [493](493-the-promises-checked-a-last-time.md) The sixth outside check of every promise. It is later than 494.
- [495](495-what-the-fixes-cost-in-a-wave.md) What the fixes cost in a wave.
- [1961](1961-the-final-check.md) The final check of these fixes.
- [3430](3430-the-final-check-of-revision-4.md) The final check of revision 4: faults in the very second of a wave.
- [2440](2440-an-attack-on-the-rules-for-paying.md) An attack on the new rules for paying and on the plain way: five faults, and what held.
- [1893](1893-two-attempts-that-stopped-at-a-design.md) Bugs 78 and 432, as far as a design.
- [1427](1427-five-faults-seen-once.md) Five faults that were each seen once: three explained, and two not.
- [2743](2743-a-second-reading-of-changed-tests.md) A second reading of changed tests and checkers.
- [2400](2400-trying-to-break-the-restore.md) Trying to break the restore and the new rules: bugs 2400 to 2403.
- [2460](2460-trying-to-break-relays-and-exits.md) Trying to break the fixes to relays, exits and `--tun`: four faults, and bugs 2460 to 2466.
- [2480](2480-trying-to-break-short-seats.md) Trying to break short seats: a guard that refused too many, and bug 2481.
- [2760](2760-trying-to-break-short-moves.md) Trying to break short moves and tickets: bugs 2760 to 2765.
- [3490](3490-breaking-prepared-homes-and-strain.md) A flood at portals could steer a whole crowd to one. Prepared homes and pooled buffers held (bugs 3490 to 3492).
- [3520](3520-breaking-claims-and-grace.md) A stranger or a slow line could lose a parked reply. Two guards can renew their grace, and a proxy can leave no way in (bugs 3520 to 3523).

## Programs and documentation

- [4920](4920-the-old-version-keeps-the-name.md) The last version that worked keeps the program's name, and runs a newer one as its child until that has proved itself.
- [4921](4921-the-council-names-the-release.md) The roster names the one release that may be copied and installed. A network that has named none is as exposed as before.
- [3050](3050-updates-through-the-network.md) Updates come through the network, under the signature that releases had already, and a link is a line after the program.
- [3020](3020-a-household-by-wireguard.md) A family's phones, by WireGuard: keeping it at home, what is stored, and the proxy's password.
- [3021](3021-what-a-phone-costs.md) What a phone costs in processor and memory, and what each change gained.
- [3022](3022-one-share-for-each-device.md) One share of the line, the connections and the lifeline for each device.
- [3081](3081-an-operator-sees-a-wave.md) Members and lifelines count those who wait, and only listed machines may scrape.
- [2381](2381-the-portal-and-the-member-in-parts.md) The portal and the member, in parts that own their state.
- [092](092-founding-is-cards-and-a-file.md) Founding a network without a trusted party. *Partly superseded by [250](250-one-ceremony-from-a-library.md)*.
- [093](093-following-the-operators-guide.md) Following the operator's guide on 30 hosts.
- [332](332-small-cuts-around-the-edges.md) Small cuts in several roles.
- [360](360-what-the-commands-could-lose.md) Cuts in the commands.
- [361](361-two-programs.md) Splitting `hopscotch` from `hopscotchd`.
- [405](405-the-docs-rewritten.md) Rewriting the documentation.
- [409](409-a-first-reading.md) A first reading of the code by a stranger, and the bug that it found.
- [420](420-a-network-on-one-server.md) One command for a network on one server, and how it grows.
- [421](421-releases-and-monitoring.md) Reproducible releases, histograms that hide single requests, and an alert that could never fire.
- [422](422-the-operators-messages.md) Messages to operators that were not true.
- [425](425-an-invitation-is-redeemed-for-a-new-key.md) Invitations, and why the friend draws a key of their own.
- [426](426-a-private-relay-has-a-home-of-its-own.md) Private relays, outside the council's state.
- [435](435-status-pages.md) Status pages that other sites cannot read, and that keep nothing about a client.
- [436](436-default-caps.md) A relay's default caps, and what a monthly cap gives the censor.
- [437](437-the-users-messages.md) Messages to users and volunteers that were not true.
- [440](440-attacking-invitations-and-the-proxy.md) Eight faults in invitations, private relays and the proxy, among them a key that made a voucher last for ever.
- [443](443-following-the-guides.md) Following the guides as a newcomer: a revocation that did nothing, and a friend's puzzle that held up the inviter.
- [445](445-after-the-cuts.md) Sizes and speed after the cuts; `frozen-lines` is slower, and why it may be.
- [1001](1001-a-page-with-buttons.md) A page with buttons.
- [2990](2990-one-click-to-browse.md) One click to browse: a port that outlasts the browser, a first page that tests it, and what each setting stops.
- [2991](2991-a-page-that-follows.md) A page that follows the client, and a terminal in the person's language.
- [1002](1002-seeing-what-is-blocked.md) Seeing what is blocked.
- [1080](1080-one-inventory.md) One inventory founds a network. What `approve` shows, and signed releases.
- [1170](1170-following-the-guides.md) The guides followed from a release, each interface timed, and 100 portals.
- [1347](1347-documents-that-disagree.md) Documents that disagree.
- [3610](3610-the-manual-read-again.md) The manual, read against the code of revision 4, and three things that were seen once.

## Old words

| in older entries | now |
|---|---|
| re-hop | move |
| row | shard |
| trunk, briefing | uplink, status message |
| desk, ticket, locator | enroller, token, contact backup |
| post, parcel, enclosure, receipt | request, sealed request, shared payload, reply key |
| claim, finding, verdict, fate | home request, check result, decision, delivery status |
| standing, steady | state, responsive |
| bulletin, tick | update, member report |
| card, pass | descriptor, region secret |
| carrier (for one connection), labels, stamp (of a flight) | connection, group IDs, timestamp |
| stranger, door | scanner or unauthenticated peer, listener |
| lane, cohort | roughly: rung, open home |
| witness (to the time; of a silent relay; in Varnia) | teller; onlooker; package `scribe` |
| homeful, sealed home | vouchers per home, closed home |
| spare relay, suspect relay (in seating) | exposed, maybe blocked |
| seeker, errand, atlas, courier | packages `connect`, `discover`, `directory`, `forward` |
