# Bugs

An entry for each bug: how it showed, its cause, and what was tried. The [known issues](../../docs/known-issues.md) say which are open. Design decisions are in the [journal](../README.md).

## The reviews' bugs

- [491](491-the-promises-checked-after-the-last-fixes.md) An outside check, of most promises, after the last fixes. It is later than 493.
- [494](494-the-promises-checked-a-fifth-time.md) The fifth outside check of every promise. It is later than 496.
- [496](496-the-promises-checked-a-fourth-time.md) The fourth outside check of every promise. It is later than 498.
- [497](497-what-the-checkers-excuse.md) What the checkers still excuse, and what became of the tests that had been weakened.
- [498](498-the-promises-checked-a-third-time.md) The outside check of every promise, after the second set of fixes. It is later than 499.
- [499](499-the-promises-checked-again.md) The outside check of every promise, after the fixes.
- [500](500-the-second-rules.md) The switch for the council's new rules, and tests that are expected to fail.
- [501](501-old-disks.md) Bug 1: a restarted member is no witness, and answers wait until a portal has saved their checkpoint.
- [502](502-one-form-of-each-block.md) Bug 2: only one form of a block reaches consensus, and no log stops a member twice.
- [503](503-compressed-certificates.md) Bug 3: compressed certificates, bounded with the ClientHello unchanged.
- [504](504-an-upload-lost-its-middle.md) Bug 4: the HTTP proxy dropped 256 KiB of an upload if the site answered early.
- [505](505-a-broken-stream-looked-whole.md) Bug 5: a broken transfer looked like a clean end of file.
- [506](506-an-acknowledgement-outlived-its-disk.md) Bug 6: an acknowledgement outlived its disk.
- [507](507-two-lost-disks.md) Bug 7: two lost disks hid a saved write.
- [508](508-private-registrations-in-a-large-shard.md) Bug 8: a restart deleted private registrations from a large shard.
- [509](509-a-lease-is-judged-last.md) Bug 9: a lookup returned entries that had expired
- [510](510-a-refused-lookup-returns-nothing.md) Bug 10: a refused lookup returned a relay that had withdrawn
- [511](511-a-jump-of-time.md) Bug 11: a jump of time is nobody's absence
- [512](512-an-amendments-date.md) Bug 12: an amendment is dated when it is signed, and voids no directory.
- [513](513-a-list-that-shrinks-slowly.md) Bug 13: the list of nodes shrinks as slowly as it grows
- [514](514-a-home-in-a-small-network.md) Bug 14: a small network always has a home for a newcomer
- [515](515-an-invitation-is-unspent-and-its-key-saved.md) Bug 15: invitations were spent for keys that were never saved, or carried spent vouchers
- [516](516-a-gateways-memory.md) Bug 16: a gateway charges by bytes.
- [517](517-unread-frames.md) Bug 17: a portal charges what yamux keeps.
- [518](518-close-during-a-lookup.md) Bug 18: `Close` during `Lookup` panicked
- [519](519-an-oversize-datagram.md) Bug 19: an oversize datagram on Windows.
- [520](520-every-new-member-pledges.md) Bug 20: the old sharing stays until every member of the new roster has its share.
- [521](521-a-mistyped-member.md) Bug 21: no member is seated before the others have reached it.
- [522](522-a-stuck-amendment.md) Bug 22: an amendment that is stuck says so, and can be replaced.
- [523](523-copies-of-every-disk.md) Bug 23: members and portals notice that their data is a copy.
- [524](524-a-pause-or-a-step.md) Bug 24: a pause does not put the time back
- [525](525-forgotten-votes.md) Bug 25: a member that has forgotten its votes sits out the blocks on which it may have voted.
- [526](526-drafts-of-directories.md) Bug 26: gateways save the draft of a directory before the council signs it.
- [527](527-an-altered-backup.md) Bug 27: a backup proves itself to every operator.
- [528](528-lost-logs.md) Bug 28: the signer keeps its votes, its lock and the locked block, so a lost log stalls nothing.
- [529](529-a-damaged-database.md) Bug 29: a damaged database is fetched again or repaired, and a council of one never goes back in silence.
- [530](530-a-long-stop.md) Bug 30: a long stop is not a founding
- [531](531-members-far-apart.md) Bug 31: timeouts follow the round trip. Members 5 s apart decide, but with heavy loss not within the minute.
- [532](532-an-unsaved-directory.md) Bug 32: a directory whose write failed is written again.
- [533](533-a-shortened-lease.md) Bug 33: a restarted relay shortened its saved lease.
- [534](534-one-liar-said-none.md) Bug 34: one lying replica hid a saved registration.
- [535](535-no-gateway-holds-a-request.md) Bug 35: one slow gateway parked a request for 24 minutes
- [536](536-the-last-round-waits-for-all.md) Bug 36: one instant useless reply cut off distant servers
- [537](537-a-restarted-majority.md) Bug 37: with three replicas down, a restart stopped lookups for 11 minutes.
- [538](538-a-lookup-without-a-trusted-time.md) Bug 38: a client that had rebooted, or whose clock had jumped, completed no lookup without the council
- [539](539-a-stranger-held-the-room.md) Bug 39: a stranger kept a restarted replica from catching up.
- [540](540-a-junk-directory.md) Bug 40: a junk directory is refused before its nodes are placed.
- [541](541-grants-from-relays.md) Bug 41: a portal that has lost its disk gets its grants from its relays
- [542](542-portals-supply-gateways.md) Bug 42: portals give directories to gateways that have lost them
- [543](543-a-hint-is-never-zero.md) Bug 43: a gateway could leave a refusal with no retry hint
- [544](544-a-portals-wait.md) Bug 44: an overloaded portal's "wait" costs no voucher, and its relays try a sibling.
- [545](545-late-moves.md) Bug 45: a late move is no evidence of a block
- [546](546-a-portal-without-the-council.md) Bug 46: a relay that still has grants is not replaced for its portal's silence
- [547](547-a-second-look.md) Bug 47: a relay is gone only if a sibling cannot reach it either, or it has had time to fail over.
- [548](548-a-relay-taken-back.md) Bug 48: a portal claims a relay from its sibling only if it has just heard it.
- [549](549-handshakes-and-the-month.md) Bug 49: a user's handshakes or downloads no longer get a relay replaced, unless its line is flooded or its cap is tiny.
- [550](550-a-busy-portal.md) Bug 50: a busy portal goes on deciding, and a starved one does so slowly.
- [551](551-an-address-that-came-later.md) Bug 51: the exit lists its addresses each time.
- [552](552-a-write-goes-to-its-replicas.md) Bug 52: a relay's write goes only to its own replicas.
- [553](553-the-ingress-through-the-exit.md) Bug 53: the exit reaches the ingress's port, as any stranger does.
- [554](554-a-start-that-is-never-too-early.md) Bug 54: a relay or ingress answers no flight of its last run, though clocks lag.
- [555](555-the-caps-count-what-is-sent.md) Bug 55: the caps count padded packets, not payload.
- [556](556-the-councils-month.md) Bug 56: only the council's date begins a new month.
- [557](557-closed-connections-kept-memory.md) Bug 57: a connection that had closed kept its memory and its place at a relay for minutes.
- [558](558-count-the-frames.md) Bug 58: a udp dialer holds at most 12,000 unread frames.
- [559](559-a-finished-session-held-bytes.md) Bug 59: a redial or a hang-up lost the bytes of a session that counted as finished.
- [560](560-two-keygens.md) Bug 60: a key is never replaced.
- [561](561-an-approval-by-root.md) Bug 61: `approve` and `restore` have their effect, or say why not.
- [562](562-health-and-the-disk.md) Bug 62: `/healthz` reports a failing disk and a wrong key.
- [563](563-a-copy-of-a-revoked-link.md) Bug 63: a copy of the keys no longer revives a revoked link
- [564](564-a-page-that-answered-strangers.md) Bug 64: the status page writes nothing to strangers.
- [565](565-a-handover-began-again-at-each-redial.md) Bug 65: after a move, each redial downloaded dead bytes first.
- [566](566-a-read-deadline-stalled-a-download.md) Bug 66: a read after its deadline stalled a stream for ever.
- [567](567-stop-hung.md) Bug 67: `Stop` and SIGTERM waited for minutes while uploads were stalled.
- [568](568-an-interrupted-founding.md) Bug 68: an interrupted founding begins again.
- [569](569-the-last-relays-address.md) Bug 69: a network with no usable relay does not keep a gone relay's address for it
- [570](570-the-minute-and-a-slow-handshake.md) Bug 70: a slow handshake no longer holds a client past the minute.
- [571](571-a-cancelled-dial-kept-the-client-awake.md) Bug 71: a cancelled dial leaked a stream, and the client was never dormant again.
- [572](572-a-lost-first-hello.md) Bug 72: a session's streams broke if its first `Hello` was lost.
- [573](573-a-half-close-gave-502.md) Bug 73: a half-close after a plain HTTP request cancelled it.
- [574](574-certificates-and-a-wrong-date.md) Bug 74: a wrong date no longer makes a device refuse certificates.
- [575](575-a-pause-is-not-work.md) Bug 75: a pause during a puzzle is not counted as work.
- [576](576-an-association-has-an-owner.md) Bug 76: an app without the password cannot take a UDP association.
- [577](577-strangers-have-places-of-their-own.md) Bug 77: an app without the password takes none of the proxy's places.
- [578](578-a-search-for-the-time.md) Bug 78: a client with a wrong clock searches for a timestamp that its restarted relay takes.
- [579](579-too-old-and-still-asking.md) Bug 79: a newcomer that is too old goes on fetching rosters.
- [580](580-a-link-is-judged-by-every-roster.md) Bug 80: a link is judged before its gateway is dialled, and again by every roster.
- [581](581-stamps-count-towards-the-cap.md) Bug 81: stamps count towards the cap on puzzles, and a cap of 0 is 0.
- [582](582-a-newcomer-hears-of-a-new-network.md) Bug 82: networkChanged also wakes a newcomer.
- [583](583-a-stale-puzzle-is-dropped.md) Bug 83: a puzzle that is too old to be accepted is dropped.
- [584](584-go-env-w.md) Bug 84: a release ignores `go env -w`.
- [585](585-a-relay-that-a-restore-unseated.md) Bug 85: a client leaves a relay that stays out of service, once its home is vacant or forgotten.
- [586](586-a-liar-hides-a-withdrawal.md) Bug 86: a liar and a partition hide a withdrawal or a successor. **Superseded by [920](../920-eight-replicas.md)**.
- [587](587-every-copy-is-lost.md) Bug 87: a write was lost with every disk that had it.
- [588](588-behind-and-eclipsed.md) Bug 88: a client that is behind and eclipsed, and hears no council or honest gateway, can be given an expired entry
- [589](589-restarted-with-a-wrong-date.md) Bug 89: a client that has restarted with a wrong date completes no lookup without the council or a portal
- [590](590-snapshots-that-leave-no-trace.md) Bug 90, narrowed: gateways keep checkpoints too.
- [591](591-streams-that-were-never-opened.md) Bug 91: a relay's bytes on streams that were never opened cost it nothing
- [592](592-many-chains-in-one-record.md) Bug 92: one record made the guard unpack hundreds of chains
- [593](593-tiny-frames-in-a-session.md) Bug 93: tiny frames, and data after a stream's end, were not charged to a session
- [594](594-a-slow-founder.md) Bug 94: a slow founder and a hostile one ended the council's keys.
- [595](595-a-member-could-not-move.md) Bug 95: a member could not move to another address.
- [596](596-a-padded-hello.md) Bug 96: long handshake messages stayed in a gateway's memory
- [597](597-every-gateway-or-none.md) Bug 97: a lookup took one gateway's word for the time, and ignored an honest one's
- [598](598-a-portal-only-prolongs-a-span.md) Bug 98: one portal could stop a client's lookups while the council was down
- [599](599-an-offer-that-left-no-trace.md) Bug 99: an invitation could carry a voucher that was given or offered without a trace
- [600](600-restarted-replicas-with-no-relay.md) Bug 100: restarted replicas refuse lookups where no relay can assure them. **Superseded by [920](../920-eight-replicas.md)**.
- [601](601-a-vacant-home-is-refused.md) Bug 101: a vacant home's lookups are refused while under five replicas can say "none". **Superseded by [920](../920-eight-replicas.md)**.
- [602](602-a-replaced-relays-assurance.md) Bug 102: a replaced relay's assurance hid its successor.
- [603](603-a-lying-witness.md) Bug 103: a lying witness and a lost disk made five replicas say "none".
- [604](604-a-returning-relays-assurance.md) Bug 104: a returning relay's assurance hid a successor's lease.
- [605](605-a-leaver-outran-a-slow-dealer.md) Bug 105: a hostile leaver outran a slow dealer, and kept its seat.
- [606](606-part-of-a-checkpoint.md) Bug 106: part of a checkpoint hid the whole, and old disks forked
- [607](607-a-hostile-witness.md) Bug 107: a hostile member and a laggard vouched for old disks
- [608](608-an-era-begun-twice.md) Bug 108: a disk from before an era began it again
- [609](609-a-portals-false-word.md) Bug 109, narrowed: portals alone do not vouch for copied data.
- [610](610-a-directory-without-a-draft.md) Bug 110, narrowed: a directory or an amendment waits for every gateway, for as long as it can.
- [611](611-rival-rosters.md) Bug 111: rosters have drafts too.
- [612](612-closed-homes-cost-credit.md) Bug 112: joining a closed home costs the rung credit.
- [613](613-a-liar-and-the-lead.md) Bug 113: a liar cannot show a step of the wall clocks.
- [614](614-a-restore-undoes-a-jump.md) Bug 114: a restore undoes a jump of time.
- [615](615-only-its-disk-shows-a-member-is-new.md) Bug 115: a member that lost its disk at its first block voted on it again.
- [616](616-a-new-member-that-comes-late.md) Bug 116: a new member that had missed its first block would not vote while another was down.
- [617](617-a-hostile-last-part.md) Bug 117: a hostile member made the gate lose an honest block.
- [618](618-lost-disks-beside-old-members.md) Bug 118: two lost disks stalled a council that was partly updated.
- [619](619-witnesses-of-an-old-roster.md) Bug 119: members that went back to an old roster waited for too few portals
- [620](620-a-relay-stops-late.md) Bug 120: a relay that cannot withdraw takes over 5 s to stop
- [621](621-two-relays-at-an-empty-portal.md) Bug 121: two hostile relays at an empty portal lose their users if they do not move
- [622](622-a-death-that-no-sibling-confirms.md) Bug 122: a death that no sibling confirms costs no voucher, unless the last relay falls silent
- [623](623-a-one-way-cut.md) Bug 123: a one-way cut made sound relays look blocked
- [624](624-none-for-an-epoch-to-come.md) Bug 124: a lookup says "none" for an epoch that has not begun
- [625](625-many-slow-gateways.md) Bug 125: six slow gateways, or one slow and six blocked, held a request for over 30 s
- [626](626-gateways-that-refuse-the-tunnel.md) Bug 126: four slow gateways parked a request by refusing its tunnel
- [627](627-a-portal-and-a-gateway.md) Bug 127: while the council is down, a gateway that lies can have lookups refused
- [628](628-a-full-intake.md) Bug 128: idle strangers kept large requests out of a gateway
- [629](629-a-former-founder-forges-a-backup.md) Bug 129: a former sole founder could forge the blocks of a backup
- [630](630-a-liar-and-a-slow-wall-clock.md) Bug 130: a liar and one slow wall clock move the time by the lead
- [631](631-a-restore-and-a-slow-wall-clock.md) Bug 131: a restore takes the time of a slow wall clock
- [632](632-a-hostile-operators-assurance.md) Bug 132: a hostile operator's assurance hides a successor
- [633](633-a-short-list-of-nodes.md) Bug 133: hiding a short list of nodes seats unlisted ones
- [634](634-a-relay-that-keeps-returning.md) Bug 134: a relay that keeps going and returning keeps its home from retiring
- [635](635-restoring-a-member-again.md) Bug 135: a member that was restored again voted twice
- [636](636-a-doubtful-directory-is-kept.md) Bug 136: a mirror with stale rosters deleted sound directories
- [637](637-bytes-before-the-date.md) Bug 137: a relay forgot what it carried before it knew the date
- [638](638-a-read-only-portal.md) Bug 138: a read-only portal reports no dead relay
- [639](639-the-secret-address-can-be-found.md) Bug 139: an app that finds the secret address cannot take a UDP association
- [640](640-a-second-relay-before-the-epoch.md) Bug 140: a lookup in an epoch that has not begun misses a second relay
- [641](641-two-liars-and-two-slow-clocks.md) Bug 141: two liars and two slow wall clocks of seven move the time
- [642](642-a-lost-declaration.md) Bug 142: nobody votes in an era that no gateway knows.
- [643](643-a-second-restart-before-the-date.md) Bug 143: a second restart before the date is known no longer loses a relay's count.
- [644](644-a-backup-before-the-seals.md) Bug 144: a member has its first seals before it answers.
- [645](645-a-test-that-ended-another.md) Bug 145: a test that ended another test's network
- [646](646-snapshots-of-every-replica.md) Bug 146: snapshots of every replica that had a write (narrowed)
- [647](647-backups-of-a-replaced-relay.md) Bug 147: a portal with an empty disk takes the backups of a relay that was replaced
- [648](648-a-stale-cache.md) Bug 148: a stale cache seats a replaced relay while the council is down. See [921](../921-what-eight-replicas-leave.md).
- [649](649-faults-of-varnia.md) Bug 149: faults of Varnia itself.
- [650](650-private-grants-ahead.md) Bug 150: a private relay outlasts the council as long as any other
- [651](651-an-unreadable-link-key.md) Bug 151: a private relay that cannot read its new key stops
- [652](652-one-member-asks-for-pings.md) Bug 152: one member can no longer have every relay pinged
- [653](653-one-member-spends-a-voucher.md) Bug 153: one member can no longer spend an offered voucher
- [654](654-a-budget-for-directories.md) Bug 154: a few requests no longer use up a server's budget for directories
- [655](655-links-in-the-process-list.md) Bug 155: secret links are blanked in the process list
- [656](656-a-second-restore.md) Bug 156: a second restore of one copy must be asked for.
- [657](657-a-liar-and-the-first-seals.md) Bug 157: a liar cannot prolong the wait for seals.
- [658](658-a-late-redemption.md) Bug 158: a late redemption is a check-in.
- [659](659-old-wallets.md) Bug 159: crashes left old wallets in temporary files
- [660](660-a-connected-client-shows-its-address.md) Bug 160: a connected client showed its address to gateways
- [661](661-two-suspects-about-invitations.md) Bug 161: an inviter's crash, and an invitation after a restore: already fixed
- [662](662-a-frozen-line-costs-one-move.md) Bug 162: a client on a frozen line pays for a move that does not help
- [663](663-private-addresses-of-other-operators.md) Bug 163: a portal dials no private address on another operator's word.
- [664](664-a-local-name-server.md) Bug 164: a portal asks no local name server that would show its ingress.
- [665](665-descriptors.md) Bug 165: strangers and clients cannot use up a relay's descriptors.
- [666](666-a-domain-in-the-log.md) Bug 166: a web relay's status does not name its domain.
- [667](667-an-older-portals-date.md) Bug 167: an older portal's wrong date does not erase a relay's monthly count.
- [668](668-a-replaced-relay-registers.md) Bug 168: a replaced relay registered beside its successor
- [669](669-a-node-is-told-that-it-has-no-shards.md) Bug 169: hostile sources kept a node from its shards
- [670](670-a-shard-that-fills.md) Bug 170: a shard that filled while catching up missed a withdrawal
- [671](671-a-node-at-the-wrong-address.md) Bug 171: a node that the council could not reach said `ok`
- [672](672-refused-at-the-ingress.md) Bug 172: a relay that its ingress refuses tries a sibling.
- [673](673-who-may-accept-an-expired-certificate.md) Bug 173: servers, and clients that knew the time, accepted expired certificates
- [674](674-a-tun2socks-in-its-own-process.md) Bug 174: a tun2socks in its own process gets no UDP
- [675](675-a-flood-closes-a-login.md) Bug 175: a flood of strangers closes a login to the phone's proxy (narrowed)
- [676](676-a-test-that-needed-a-fast-machine.md) Bug 176: the test of a paused puzzle needed a fast machine
- [677](677-a-shard-of-even-size.md) Bug 177: a shard of even size waited for nothing
- [678](678-a-copy-that-reuses-an-inode.md) Bug 178: without birth times, a copy could pass for the original
- [679](679-portals-that-lie-about-the-time.md) Bug 179: portals that lied could move the time without limit
- [680](680-an-old-word-that-a-home-is-vacant.md) Bug 180: a client paid to leave a home that had been given a successor
- [681](681-one-replica-spreads-a-lease.md) Bug 181: one replica spread a replaced relay's lease
- [682](682-a-script-signals-a-stranger.md) Bug 182: a test script signalled processes that were not its own.
- [683](683-an-idle-neighbour.md) Bug 183: an idle neighbour does not show that the path to a relay is sound
- [684](684-a-portal-hides-the-honest-gateways.md) Bug 184: a portal could keep a connected client from every honest gateway
- [685](685-a-line-that-comes-back.md) Bug 185: a client whose line came back dialled every gateway
- [686](686-a-short-lease-and-a-new-uplink.md) Bug 186: a short lease lapsed while a relay's new uplink was unrecorded
- [687](687-a-checkpoint-as-an-era-begins.md) Bug 187: a checkpoint shown as an era began was dropped
- [688](688-replayed-deposits.md) Bug 188: replayed deposits kept a draft from an honest gateway
- [689](689-replacing-every-gateway.md) Bug 189: an amendment that replaced every gateway did not wait for them
- [690](690-an-answer-that-went-early.md) Bug 190: a relay answers no flight before its own clock has reached the timestamp.
- [691](691-a-portal-with-no-names.md) Bug 191: a portal that could look up no name does not start.
- [692](692-a-name-server-at-another-own-address.md) Bug 192: a name server at any of the portal's own addresses counts as local.
- [693](693-a-restarted-portal-finds-no-other.md) Bug 193: a portal that restarted while the council was down found no other portal.
- [694](694-a-live-case-without-its-download.md) Bug 194: the live case of abandoned connections has its download again.
- [695](695-backups-sent-again.md) Bug 195: one member can no longer have backups of grants sent again
- [696](696-a-move-put-off-without-end.md) Bug 196: a portal's word puts off a move for a minute at most
- [697](697-a-fast-date-at-a-member.md) Bug 197: a member or portal with a fast date could not reach a gateway
- [698](698-a-bypass-that-hid-the-tunnel.md) Bug 198: a guard that is dialled directly is still tried through the tunnel
- [699](699-old-data-revives-a-link.md) Bug 199: old data brought a revoked link back.
- [700](700-lost-data-locks-friends-out.md) Bug 200: a private relay that loses its data locks its friends out (narrowed to one that is rebuilt from a copy).
- [701](701-a-portal-is-heard-late.md) Bug 201: a dead relay cost a voucher if its portal was heard a moment late.
- [702](702-a-damaged-floor.md) Bug 202: a portal's damaged cache cannot move the time
- [703](703-repeated-consents.md) Bug 203: repeated offers take no place from other consents
- [704](704-an-origin-with-a-draft.md) Bug 204: a restore refused an origin that had a directory's draft.
- [705](705-a-crash-forgets-the-count.md) Bug 205: a crash forgot part of a relay's monthly count.
- [706](706-a-sleep-of-no-time.md) Bug 206: a sleep of no time crashed the race detector.
- [707](707-a-dead-gateway-runs-the-directories-down.md) Bug 207: a gateway that stays down runs the directories down.
- [708](708-a-node-that-nobody-reaches.md) Bug 208: a node whose address had stopped working said `ok`.
- [709](709-a-servers-temporary-files.md) Bug 209: a server's crash left old state in a temporary file.
- [710](710-a-client-with-no-good-guard.md) Bug 210: a portal can keep a client that has no good guard from the other gateways.
- [711](711-a-poll-misses-a-blocked-guard.md) Bug 211: a poll missed a bypassed guard that the censor blocks.
- [712](712-a-portals-claims.md) Bug 212: hostile relays could use up a portal's claims.
- [713](713-a-portal-that-never-returns.md) Bug 213: without the council, a dead portal's relays lose their seats. See [921](../921-what-eight-replicas-leave.md).
- [714](714-a-snapshot-revives-a-link.md) Bug 214: a copy or snapshot of a private relay's directory brings back a revoked link (narrowed).
- [715](715-no-amendment-after-a-restore.md) Bug 215: a restored network could not be amended.
- [716](716-a-restore-with-an-old-network-file.md) Bug 216: a restore never began if the members' network file was old.
- [717](717-the-proxy-alters-a-request.md) Bug 217: the HTTP proxy altered a request.
- [718](718-invite-behind-a-proxy.md) Bug 218: `invite --proxy` paid to leave a sound udp relay.
- [719](719-a-slow-reader-is-reset.md) Bug 219: a slow but steady reader was reset.
- [720](720-a-full-disk-keeps-grants.md) Bug 220: a portal with a full disk seated a replaced relay.
- [721](721-a-failover-to-a-full-disk.md) Bug 221: a relay that failed over to a full disk gave up its seat.
- [722](722-a-disk-that-hangs.md) Bug 222: a disk that hangs was taken for a sound one.
- [723](723-a-new-council-is-down.md) Bug 223: relays lost their seats if the council was down just after it had changed.
- [724](724-a-pause-after-a-blip.md) Bug 224: a pause soon after a blip cost a voucher.
- [725](725-a-link-without-the-new-gateway.md) Bug 225: the new link never named a fifth gateway.
- [726](726-one-server-signs-a-rival-roster.md) Bug 226: one server's restore signs a rival roster.
- [727](727-one-server-uses-an-era-again.md) Bug 227: one server's second restore uses an era again.
- [728](728-status-while-invite-runs.md) Bug 228: `status` said "Connected" while only `invite` ran.
- [729](729-a-fair-share-seems-a-stall.md) Bug 229: users of a relay at its cap on rate pay to leave it.
- [730](730-a-slow-disk-stalls-a-relay.md) Bug 230: a slow disk stalled a relay's traffic.
- [731](731-the-revision-never-rose.md) Bug 231: no roster could tell the first programs to update.
- [732](732-a-password-from-tor.md) Bug 232: a proxy's password from Tor could not contain `#`, `/` or `%`.
- [733](733-an-invitation-kept-as-a-spare.md) Bug 233: an invitation that is kept as a spare can go to a second person.
- [734](734-a-slow-portal-is-taken-for-lost.md) Bug 234: a slow portal was taken for lost, so the users of its dead relays paid.
- [735](735-a-death-during-a-watch.md) Bug 235: a relay that died while it was watched was never called undecided.
- [736](736-unreachable-and-ok.md) Bug 236: a server that nobody can reach says `ok`.
- [737](737-a-refused-grant-returns.md) Bug 237: a grant that the council had taken back became usable again.
- [738](738-a-second-move-destroys-a-link.md) Bug 238: a second move destroyed a private link.
- [739](739-a-copy-under-a-running-relay.md) Bug 239: a backup that was put back under a running relay revived a revoked link.
- [740](740-an-asking-relay-is-hidden.md) Bug 240: a relay that had to ask was hidden when the hold ended.
- [741](741-two-waits-add-up.md) Bug 241: the hold and a blocked relay added up to over 30 s.
- [742](742-the-hold-blinded-two-tests.md) Bug 242: the hold blinded two tests.
- [743](743-an-abandoned-amendment-passes.md) Bug 243: with a gateway down, an amendment that had been given up passed later.
- [744](744-a-move-as-the-council-returns.md) Bug 244: a move begun in an outage of the council was paid for as it returned.
- [745](745-an-outage-used-up-the-minute.md) Bug 245: an outage of all portals used up the minute for which a move is put off.
- [746](746-a-hung-disk-waited-for-twice.md) Bug 246: a disk that hung just after a relay died cost vouchers.
- [747](747-stale-enrollers-turned-off-sibling.md) Bug 247: stale saved enrollers turned off `--sibling`.
- [748](748-vacant-while-all-portals-stall.md) Bug 248: a home was called vacant because every portal had stalled.
- [749](749-a-restore-ignores-its-backups-rosters.md) Bug 249: a restore ignored the rosters in its own backup.
- [750](750-restore-brings-back-a-revoked-link.md) Bug 250: `share --restore` brings back a revoked link.
- [751](751-questions-close-an-open-region.md) Bug 251: a stranger's questions close a region that its relay has opened.
- [752](752-a-slow-line-and-the-hold.md) Bug 252: on a slow line, the hold and the wait for a portal passed 30 s.
- [753](753-an-approval-that-was-taken-back.md) Bug 253: an approval that was taken back still counted.
- [754](754-an-amendment-between-two-restores.md) Bug 254: a client keeps an amendment from between two restores.
- [755](755-a-queue-seems-a-block.md) Bug 255: a queue of handshakes at a capped relay seemed to be a block.
- [756](756-neighbours-split-one-share.md) Bug 256: users of one provider split one share of a relay at its cap, and paid to leave.
- [757](757-a-restored-network-file-stops-a-client.md) Bug 257: a restored network's file stopped a client from starting.
- [758](758-an-enroller-ignores-an-amended-price.md) Bug 258: an enroller ignored an amended price.
- [759](759-an-update-revives-a-grant.md) Bug 259: updating a portal revived a grant that was taken back.
- [760](760-a-draft-with-a-thousand-portals.md) Bug 260: a gateway took no draft with a thousand portals.
- [761](761-a-portal-below-the-threshold.md) Bug 261: a portal that reached too few members was still given newcomers.
- [762](762-an-ipv6-relay.md) Bug 262: a client without IPv6 can be given a relay that has only IPv6 (mostly fixed).
- [763](763-far-gateways-waste-rounds.md) Bug 263: a lookup through far gateways wasted its rounds twice, and passed 30 s.
- [764](764-trying-a-link-erases-relays.md) Bug 264: trying another link erased a client's relays.
- [765](765-lookup-ignores-a-private-link.md) Bug 265: `Lookup` ignored a private link until `Connect`.
- [766](766-a-relays-old-status.md) Bug 266: a relay on a full disk said that it was serving.
- [767](767-status-for-another-directory.md) Bug 267: `status --dir` answered for another directory.
- [768](768-two-epochs-behind.md) Bug 268: a running client that fell two epochs behind stayed offline.
- [769](769-a-complaint-over-the-old-network.md) Bug 269: after a change of network a client complained over the old one, and paid.
- [770](770-nothing-left-to-spare.md) Bug 270: users of a relay that has nothing left to spare of its month pay to leave. **Superseded by [945](../945-a-spent-relay-stands-down.md)**.
- [771](771-a-standby-does-not-withdraw.md) Bug 271: a standby stopped without withdrawing.
- [772](772-a-node-is-minutes-late.md) Bug 272: a node was minutes late with a new roster or a step of the time.
- [773](773-a-cut-off-portal-says-ok.md) Bug 273: a portal that reached no node, or no council, said `ok`.
- [774](774-a-move-leaves-a-successor.md) Bug 274: a move was paid for though the home had a successor.
- [775](775-a-sweep-forgets-a-portals-word.md) Bug 275: a member's sweep forgot that a relay was undecided.
- [776](776-one-member-spends-a-move.md) Bug 276: one member spent a move that the rest put off.
- [777](777-a-move-that-was-given-up.md) Bug 277: a move that was given up was spent later.
- [778](778-a-hostile-member-spends-a-move.md) Bug 278: a hostile member can spend a move that the others put off.
- [779](779-a-stalled-upload.md) Bug 279: a stalled upload outlived its program.
- [780](780-a-void-invitation.md) Bug 280: `invite` gave a void invitation after a restore.
- [781](781-a-full-uplink.md) Bug 281: a client on a full uplink pays to leave a sound `udp` relay. Open.
- [782](782-a-shut-port.md) Bug 282: a relay's users paid to leave when the web server in front of it restarted.
- [783](783-a-watch-that-began-late.md) Bug 283: a portal's restart, or a dead successor, made a dead relay's users pay.
- [784](784-dials-in-an-outage.md) Bug 284: dials in an outage of the line counted as proof of a block.
- [785](785-relays-stay-with-a-cut-off-portal.md) Bug 285: relays stayed with a portal that was cut off, and said `ok`.
- [786](786-megabits.md) Bug 286: megabits were read as megabytes.
- [787](787-a-hung-disk.md) Bug 287: a hung disk kept a client from a relay.
- [788](788-probes-admit-another-user.md) Bug 288: two associations' probes admitted another user.
- [789](789-a-stale-gateway-vouches.md) Bug 289: a gateway that was replaced while down let a restore sign a rival.
- [790](790-unheard-and-left-at-once.md) Bug 290: a portal below the threshold made a dead relay's user pay at once.
- [791](791-waits-still-add-up.md) Bug 291: without the council, waits on a slow line still pass 30 s.
- [792](792-a-burst-over-the-cap.md) Bug 292: a flood of handshakes made a relay exceed its cap on rate.
- [793](793-many-connections-many-shares.md) Bug 293: many connections get more than one share of a relay's rate.
- [794](794-a-portal-cut-off-from-one-shard.md) Bug 294: a relay stayed with a portal that reached most nodes, but not its shard.
- [795](795-a-gateway-that-reaches-no-node.md) Bug 295: a gateway that reached no node said `ok`.
- [796](796-status-of-a-paused-client.md) Bug 296: `status` said that a paused client was connected.
- [797](797-a-portals-check-of-the-nodes.md) Bug 297: a portal's check of the nodes was wrong both ways.
- [798](798-a-lost-copy-of-a-successor.md) Bug 298: members that had restarted let a successor's users pay.
- [799](799-a-busy-relay-on-udp.md) Bug 299: a busy relay on `udp` had under a second to answer.
- [800](800-a-gateway-that-reaches-no-council.md) Bug 300: a gateway that could not reach the council said `ok`.
- [801](801-a-second-outage.md) Bug 301: a client whose line dropped out twice paid to move (narrowed, open).
- [802](802-redials-use-up-the-savings.md) Bug 302: a few users' redials used up what a relay on its reserve had saved for handshakes.
- [803](803-a-death-while-a-portal-is-unheard.md) Bug 303: a dead relay costs a voucher while its portal is unheard (narrowed, open).
- [804](804-a-slow-site-seems-stalled.md) Bug 304: a finished upload was cut while a slow site still read it.
- [805](805-busy-after-an-outage.md) Bug 305: after an outage of the line, a busy relay on udp seemed blocked.
- [806](806-an-old-handshake.md) Bug 306: a watch vouches for a port that it no longer dials.
- [807](807-a-dead-egress.md) Bug 307: relays stayed with a portal whose egress was dead.
- [808](808-a-portal-without-a-name.md) Bug 308: a waiting council named portals by keys that no command shows.
- [809](809-attached-at-an-unheard-sibling.md) Bug 309: a relay that served at a sibling without the council was replaced.
- [810](810-all-of-a-portals-relays-die.md) Bug 310: a portal whose relays had all died reported none.
- [811](811-a-portal-that-no-relay-reaches.md) Bug 311: a portal that no relay could reach said `ok`.
- [812](812-an-early-switch-of-protocols.md) Bug 312: an `http://` site could crash the client with a 101. No bug has the next number.
- [814](814-a-slow-reader-after-a-half-close.md) Bug 314: after a half-close, a slow reader was taken for a stalled one.
- [815](815-an-endless-head.md) Bug 315: a site's endless head filled the client's memory.
- [816](816-a-relay-that-is-still-redialling.md) Bug 316: as a partition healed, a relay that was still redialling was called blocked.
- [817](817-a-snapshot-from-before-growth.md) Bug 317: a snapshot of the first server splits a network that has grown.
- [818](818-an-upload-outlasts-its-session.md) Bug 318: a finished upload was cut ten minutes after its client went dormant.
- [819](819-chunks-in-http-1-0.md) Bug 319: the HTTP proxy altered HTTP/1.0 messages that had chunks.
- [820](820-a-genesis-in-the-future.md) Bug 320: a network that had yet to begin said `ok`.
- [821](821-the-old-network-vouches.md) Bug 321: after a change of network, the old one's bytes vouched for the new.
- [822](822-mute-gateways-restart-the-deadline.md) Bug 322: a relay and four mute gateways keep a client past the minute.
- [823](823-a-move-that-was-just-given-up.md) Bug 323: a move that was given up can still be spent for 30 s (narrowed, open).
- [824](824-a-port-shut-long-or-briefly.md) Bug 324: a port that is shut for long, or between two handshakes, costs vouchers. What is left is a limit.
- [825](825-a-shut-ingress.md) Bug 325: a shut ingress makes a sound relay look blocked.
- [826](826-a-very-slow-reader.md) Bug 326: a very slow reader loses the end of a transfer. **Superseded by [985](../985-no-worse-than-a-direct-connection.md)**.
- [827](827-a-move-with-an-invitation.md) Bug 327: a move that was paid with an invitation lacked the fixes of bugs 274 and 277.
- [828](828-an-earlier-invitation-again.md) Bug 328: an earlier invitation was taken again.
- [829](829-a-founder-stops-a-grown-council.md) Bug 329: a founder's signature stopped a council that had grown.
- [830](830-isolation-ages-a-doubt.md) Bug 330: as a long partition healed, sound relays were reported gone at once.
- [831](831-one-relay-is-still-redialling.md) Bug 331: a relay that alone had been cut off was called blocked while it redialled.
- [832](832-a-long-outage-uses-up-the-excuses.md) Bug 332: after five minutes offline, a client whose line dropped out paid to move.
- [833](833-a-head-of-many-fields.md) Bug 333: heads of many fields filled the client's memory.
- [834](834-a-dial-that-spans-an-outage.md) Bug 334: a dial that spanned an outage made pings outwait the next ones.
- [835](835-a-slow-download-after-a-half-close.md) Bug 335: an `http://` download was cut while a program that had half-closed still read it.
- [836](836-an-upload-is-lost-with-its-portal.md) Bug 336: a finished upload can be lost with its portal. **Superseded by [985](../985-no-worse-than-a-direct-connection.md)**.
- [837](837-a-pipelined-upload.md) Bug 337: the HTTP proxy could still miss chunks in HTTP/1.0.
- [838](838-an-invited-move-is-not-put-off.md) Bug 338: members could not put off a move that was paid with an invitation.
- [839](839-a-relay-that-keeps-dropping-out.md) Bug 339: a relay that kept dropping out cost its users a voucher (what remains is under bug 301).
- [840](840-undecided-on-a-relay-that-is-gone.md) Bug 340: a relay that is already gone put off moves for a minute.
- [841](841-a-moved-server-is-told-to-restore.md) Bug 341: a server that was only moved was told to restore.
- [842](842-a-founders-own-blocks.md) Bug 342: a founder's own blocks stop a council of two or three.
- [843](843-a-lost-roster-stops-a-restored-server.md) Bug 343: a lost roster stops a server that was restored twice.
- [844](844-a-late-packet.md) Bug 344: a dormant client could send one late packet on `udp`.
- [845](845-the-member-furthest-back.md) Bug 345: the member that went furthest back did not say that the council had gone back.
- [846](846-an-invitation-buys-the-same-home.md) Bug 346: a move that was paid with an invitation could buy the home that it left.
- [847](847-many-large-heads.md) Bug 347: many heads that were each within the limits filled the client's memory.
- [848](848-a-portal-with-no-relays.md) Bug 348: a portal with no relays says `ok` though none can reach it.
- [849](849-a-probe-that-the-portal-refused.md) Bug 349: a portal blamed a relay's port for a probe that it had refused itself, or for an old one.
- [850](850-an-outage-that-ends-unevenly.md) Bug 350: a shared outage that ended unevenly had sound relays replaced. Also a successor at a paused portal, which is no bug.
- [851](851-an-invitation-about-to-expire.md) Bug 351: an invitation could be about to expire when it was given.
- [852](852-invite-as-root.md) Bug 352: `invite` as root left a wallet that the client could not read.
- [853](853-a-successor-that-cannot-register.md) Bug 353: users paid to leave a successor that could not register yet (narrowed, open).
- [854](854-no-check-in-after-the-time-went-back.md) Bug 354: after the time was set back, clients did not check in, and earned no spares.
- [855](855-drafts-that-a-jump-outdated.md) Bug 355: setting the time back gave epochs a second directory.
- [856](856-a-flight-from-a-time-that-was-given-up.md) Bug 356: after the time was set back, a relay that restarts answers a recorded flight again (narrowed, open).
- [857](857-a-padded-interim-status.md) Bug 357: a padded interim status line turned off the limits on heads.
- [858](858-a-hung-member-stays-ready.md) Bug 358: a member whose disk hung stayed ready as it fell behind.
- [859](859-an-outage-uses-up-the-time-for-a-stall.md) Bug 359: behind a proxy that answers early, an outage used up the time for a stall, and cost a voucher.
- [860](860-a-checkpoint-that-was-set-aside.md) Bug 360: a member set a checkpoint aside, and voted from an old disk.
- [861](861-idle-connections-excuse-a-frozen-relay.md) Bug 361: since bug 339's fix, a light user never left a frozen relay (narrowed, open).
- [862](862-lookups-after-the-time-went-back.md) Bug 362: after the time is set back by two epochs, lookups were refused for 11 minutes (narrowed, open).
- [864](864-a-busy-listener-after-the-time-went-back.md) Bug 364: a busy listener answered nobody once the time was set back (narrowed, open).
- [863](863-a-report-from-two-moments.md) Bug 363: a busy portal could report a shut port as a block.
- [865](865-a-drop-taken-for-a-freeze.md) Bug 365: a drop was taken for a freeze, and cost a voucher.
- [867](867-kept-out-by-a-dead-connection.md) Bug 367: a full relay keeps a friend out with that friend's own dead connection. **Superseded by [947](../947-a-full-relay-calls-the-roll.md)**.
- [869](869-a-restart-taken-for-a-crowd.md) Bug 369: after a restart, relays were told that their address has enough relays.
- [866](866-a-member-upgraded-late.md) Bug 366: a member that was upgraded late never caught up.
- [868](868-a-revocation-undone.md) Bug 368: another `share` command could undo a revocation.
- [870](870-a-port-that-is-still-held.md) Bug 370: a phone's client could not always start again on its port.
- [871](871-leases-that-outlive-a-time-set-back.md) Bug 371: after the time is set back, lookups return a relay that has withdrawn (narrowed, open).
- [872](872-a-narrow-route-for-ipv6.md) Bug 372: a client with a narrow route for IPv6 claims to have none.

## Restores, from 259a0610 on

- [4002](4002-an-old-log-copy-was-believed.md) A `log-copy` that had gone back with the backup was believed.
- [4159](4159-a-fork-was-called-whole.md) A fork was called whole.
- [4550](4550-a-damaged-checkpoint-vouched.md) A witness with a damaged checkpoint vouched for a restore.
- [4151](4151-a-loss-was-signed-unasked.md) A loss was signed unasked.
- [4001](4001-old-logs-hid-the-new.md) An earlier network's logs hid the new one's blocks.
- [4352](4352-a-second-restore-lost-the-later-era.md) A second restore before a new backup lost the later era.
- [4161](4161-log-copy-was-demanded.md) With `log-copy` out of reach, a restore demanded `--lossy`.
- [4157](4157-old-clients-deleted-their-spares.md) After a whole restore, clients of revision 3 deleted their spares.
- [4552](4552-a-rival-that-could-not-be-written.md) An old copy of a lone server served on, if it could not write.
- [4556](4556-unreadable-was-taken-for-absent.md) Unreadable files were taken for absent ones.
- [4000](4000-slow-witnesses-never-caught-up.md) Witnesses on a slow line never caught up.
- [4003](4003-a-restore-split-over-a-draft.md) A restore in mid-amendment split the members.
- [4801](4801-an-origin-differed-by-its-signatures.md) A sound origin was refused after a recalled amendment.
- [4355](4355-later-checkpoints-were-ignored.md) A restore ignored later checkpoints without a word.
- [4438](4438-whole-restores-were-not-judged.md) The second client and Varnia excused restores that must be whole.
- [5060](5060-holes-in-the-new-restore.md) A copy of an old `log-copy`, a replay under other rules (5061), a late operator (5062), a folder that was never marked (5063), a lost mount (5064), a folder that was given up (5065), and a backup that had been started (5066).
- [4053](4053-full-disks-at-witnesses.md) Full disks at both gateways stopped every move.
- [4369](4369-a-sweep-was-forgotten.md) A node forgot at a restart that it had dropped records.
- [4370](4370-old-disks-that-passed.md) Three kinds of old disk passed for current.
- [4350](4350-one-server-and-its-users-wallets.md) One server confirmed homes that were on one disk.
- [5481](5481-a-new-witness-waited-for-a-snapshot.md) A new witness waited hours for its snapshot, and a hostile one could have old blocks sealed in every poll (4394).
- [4373](4373-a-network-that-names-no-release.md) A stolen key and one gateway installed code wherever the council had named no release.
- [4378](4378-four-holes-on-the-users-machine.md) A private link was dialled unasked; metrics behind a translator (4385); a library inside `--tun` (2141); two networks with one address (4402).
- [5444](5444-three-more-holes-in-the-restore.md) A restore forgot revocations from before the upgrade; `rooted` with no snapshot (5445); a damaged backup (5446); and `status` after a full disk (5452).
- [5147](5147-a-log-copy-that-was-given-up.md) A `log-copy` that had been given up out of reach proved a restore whole.
- [4406](4406-what-was-avoidable-in-limit-2221.md) What was avoidable in limit 2221.
## The user's machine, from 259a0610 on

- [4500](4500-one-click-ended-a-key.md) One click ended a phone's key (and 4501). The devices vanished while disconnected (4503), and errors were far from their buttons (4506).
- [4302](4302-wireguard-on-a-strangers-network.md) WireGuard was sent on a stranger's network, and a cable beside the wifi took the phones offline (4104, 4304).
- [4380](4380-a-removed-phone-came-back.md) A removed phone came back, after a full disk or from a backup.
- [4101](4101-a-listed-name-led-home.md) A listed name led the protected browser to the machine's own ports.
- [4102](4102-the-browser-left-its-cache.md) Chromium left a dated cache of each window, and under one policy the pages (and 4305).
- [4100](4100-one-pool-of-connections.md) One phone took every connection; a restart gave away the lifeline's last quarter (4107); keep-alives stopped the other phones (3160).
- [4376](4376-a-handed-out-link.md) A handed-out file connected unasked, ignored a newer one (4105), and hid its link from `doctor` (4106).
- [4502](4502-what-the-page-said.md) "You can browse" while nothing loaded, and other untrue or missing words.
- [2461](2461-tun-opened-in-plain-use.md) `--tun` opened the machine at a shutdown, in a boot script (4381), and for a new interface (4382).
- [4960](4960-what-is-left-on-the-users-machine.md) Why 2141, 1779, 2460, 4383, 4385 and 4403 are still open.

## Bugs found from ec0de8b0 on

- [1201](1201-a-standby-succeeded-in-its-own-home.md) a standby succeeded in its own home, and no snapshot would load.
- [1202](1202-a-claim-overwrote-an-identity.md) redeeming a claimed voucher overwrote an identity.
- [1203](1203-entries-that-never-left-the-mempool.md) Entries that never left the mempool.
- [1204](1204-an-upgrade-destroyed-spare-vouchers.md) an upgrade destroyed spare vouchers.
- [1205](1205-updating-first-lost-an-invitation.md) updating first lost an invitation.
- [1206](1206-one-gateway-was-two-witnesses.md) one gateway was two witnesses.
- [1207](1207-a-failed-save-was-never-repeated.md) a failed save was never repeated.
- [1208](1208-an-origin-could-take-the-last-era.md) an origin could take the last era.
- [1209](1209-a-restore-that-no-release-could-run.md) a restore that no release could run.
- [1210](1210-unreadable-is-not-absent.md) a relay's and a gateway's unreadable files.
- [1211](1211-damaged-revocations.md) a member took damaged revocations, or an unreadable checkpoint, for none.
- [1212](1212-a-standby-was-passed-over.md) a home was shown a third relay while its standby was sound.
- [1213](1213-a-closed-homes-standby.md) a newcomer learnt a closed home's standby.
- [1214](1214-a-keys-negative.md) a key's negative passed for the identity.
- [1215](1215-a-snapshot-on-a-slow-line.md) a member on a slow line never got its snapshot.
- [1216](1216-expired-registrations-in-starved-runs.md) A client that stood still returned an expired registration.
- [1221](1221-a-timer-for-a-silent-portal.md) A timer for a silent portal.
- [1222](1222-mistaken-payments-were-only-counted.md) Mistaken payments were only counted.
- [1223](1223-faults-that-excused-too-much.md) Mild faults excused waits and successors.
- [1224](1224-a-mark-excused-every-figure.md) A trial's mark excused every figure.
- [1225](1225-loosened-fault-tests.md) Fault tests that were reversed or loosened.
- [2360](2360-a-look-and-not-a-name.md) The checker took a carrier's name for its look.
- [1226](1226-excuses-beyond-the-limits.md) The checker excused waits beyond the limits.
- [1227](1227-a-closed-download-had-resumed.md) A download on the lifeline counted as not resumed.
- [1231](1231-a-copied-secret-took-a-relays-calls.md) a copied secret took a relay's calls.
- [1232](1232-a-user-could-write-beacons.md) a user could write beacons.
- [1233](1233-a-closed-port-showed-a-relay-to-every-portal.md) a closed port showed a relay to every portal.
- [1234](1234-a-line-that-dropped-showed-a-relay-to-more-portals.md) a line that dropped showed a relay to more portals.
- [1315](1315-a-slow-disk-delays-a-stop.md) A slow disk delayed a stop.
- [1421](1421-a-bare-majority-of-an-odd-shard.md) A bare majority of an odd shard may not answer.
- [1469](1469-tests-that-miss-their-fault.md) Tests that can miss their fault.
- [1641](1641-a-third-enroller-was-never-asked.md) a third enroller was never asked.
- [1756](1756-four-ingresses-cut.md) four ingresses cut.
- [1755](1755-slow-past-many-silent-portals.md) slow past many silent portals.
- [1754](1754-a-new-address-on-the-lan.md) a new address on the LAN.
- [1871](1871-a-wrong-clock-closed-every-port.md) a wrong clock closed every port.
- [1872](1872-a-relay-without-udp-held-up-a-drain.md) a relay without UDP held up a drain.
- [1873](1873-a-detour-held-up-a-drain.md) a detour held up a drain.
- [1444](1444-a-hundred-portals.md) a hundred portals never settled, on too few cores.
- [54](54-a-lost-horizon.md) a lost horizon.
- [1411](1411-prefixes-are-counted-by-portal.md) prefixes are counted by portal.
- [450](450-a-portal-stayed-over-its-share.md) a portal stayed over its share.
- [421](421-deaths-in-a-row.md) deaths in a row behind NAT.
- [1753](1753-a-closed-window-left-a-port-open.md) a closed window left a port open.
- [1752](1752-a-short-lease-ran-out.md) a short lease ran out.
- [1439](1439-more-ways-to-tell-a-relay.md) more ways to tell a relay.
- [1751](1751-a-step-in-time-cost-sound-relays.md) a step in the network's time cost sound relays.
- [1235](1235-calls-that-named-the-ingress.md) calls that named the ingress.
- [1236](1236-a-forwarder-passed-for-a-sibling.md) a forwarder passed for a sibling.
- [1237](1237-a-front-is-reached-past-the-bridge.md) a front is reached past the bridge.
- [1238](1238-own-addresses-that-come-as-a-block.md) own addresses that come as a block.
- [1239](1239-a-front-replays-a-call.md) a lifeline's front could use up a pass.
- [1240](1240-an-unsigned-store-read-registrations.md) an unsigned Store read registrations.
- [1241](1241-private-addresses-in-hints.md) private addresses in hints.
- [1242](1242-names-that-amazon-resolves-privately.md) names that Amazon resolves privately.
- [1243](1243-two-final-dots.md) two final dots.
- [1244](1244-braids-are-rationed.md) A braid escaped the ration.
- [1245](1245-cancelled-pushes.md) Cancelled pushes escaped the lifeline's rate.
- [1251](1251-unguarded-direct-connections.md) Unguarded direct connections.
- [1252](1252-a-list-that-widened.md) A list that widened.
- [1253](1253-names-that-chromium-looked-up.md) Names that Chromium looked up.
- [1254](1254-a-reload-after-a-kill.md) A reload after a kill.
- [1255](1255-dhcp-through-the-portal.md) DHCP through the portal.
- [1256](1256-earlier-conversations.md) Earlier conversations.
- [1257](1257-the-tuns-addresses-on-the-line.md) The TUN's addresses on the line.
- [1258](1258-guests-that-pass-the-tun.md) Guests that pass the TUN.
- [1259](1259-pages-in-the-log.md) Pages in the log.
- [1260](1260-dns-by-the-proxy.md) DNS by the proxy.
- [1261](1261-a-broken-link-in-the-process-list.md) A broken link in the process list.
- [1262](1262-bind-addresses-that-are-ignored.md) Bind addresses that are ignored.
- [1263](1263-two-readers-of-datagrams.md) Two readers of datagrams.
- [1264](1264-sloppy-http.md) Sloppy HTTP.
- [1265](1265-a-doctor-who-gives-up.md) A doctor who gives up.
- [1266](1266-connected-after-closing.md) Connected after closing.
- [1267](1267-large-pings.md) Large pings.
- [1268](1268-readers-after-a-kill.md) Readers after a kill.
- [1269](1269-stalled-dns.md) Stalled DNS.
- [1270](1270-a-listed-network-locked-out.md) A listed network locked out.
- [1271](1271-packet-too-big.md) Packet too big.
- [1272](1272-guests-under-the-tun.md) Guests under the TUN.
- [1273](1273-ipv6-that-stayed-dead.md) IPv6 that stayed dead.
- [1274](1274-long-lists-under-the-tun.md) Long lists under the TUN.
- [1275](1275-root-takes-a-wallet.md) Root takes a wallet.
- [1276](1276-a-link-broken-in-its-scheme.md) A link broken in its scheme.
- [1277](1277-dormant-in-time.md) An idle client sent for up to 104 s.
- [1281](1281-local-errors-pass-too.md) A second without a route cost a voucher.
- [1282](1282-service-clears-doubt.md) Short stalls added up to five minutes of doubt.
- [1283](1283-each-fault-has-its-time.md) Other faults used up the 5 s that a path is given.
- [1284](1284-a-session-needs-no-new-place.md) A full portal refused a client the place that it held.
- [1285](1285-a-portals-brief-return.md) a portal's brief return restarted the council's wait.
- [1286](1286-a-sibling-of-the-other-address-family.md) a sibling of the other address family.
- [1287](1287-a-relay-behind-nat-with-no-stun-of-its-family.md) a relay behind NAT with no STUN of its family.
- [1288](1288-a-sound-standby-was-given-up.md) a sound standby was given up every 4 minutes.
- [1289](1289-a-portal-with-stale-news-refused-clients.md) a portal with stale news refused clients.
- [1290](1290-a-relays-brake.md) A relay's brake refused clients unknown to its portal.
- [1291](1291-a-portal-that-shook-hands-and-stalled.md) a portal that shook hands and stalled.
- [1292](1292-old-grants-unlisted-sound-relays.md) old grants unlisted sound relays.
- [1301](1301-one-reset-between-two-portals.md) One reset between two portals ended every handover.
- [1302](1302-handovers-behind-a-transfer.md) Handovers behind a slow transfer were reset.
- [1303](1303-handovers-between-families-and-at-256.md) Handovers between address families, and with 256 connections.
- [1304](1304-a-request-on-a-lost-session.md) A request was put on a session that its portal had given up.
- [1305](1305-a-dot-in-a-mailbox.md) a dot in a mailbox.
- [1306](1306-referrals-and-long-answers.md) referrals and long answers.
- [1307](1307-strands-are-no-handshakes.md) Braids filled a capped relay's lane for handshakes.
- [1308](1308-calls-go-directly.md) A braid to a relay behind NAT waited for itself.
- [1309](1309-trust-anchors.md) the hello named intermediates that the program lacked.
- [1310](1310-a-front-that-answers-503.md) a front that answers 503 is never left.
- [1312](1312-one-address-from-a-resolver.md) only a resolver's first address was dialled.
- [1311](1311-a-silent-name-server.md) A silent name server.
- [1313](1313-tor-behind-a-login.md) Tor behind a login.
- [1314](1314-a-mapping-at-another-port.md) a mapping at another port.
- [1322](1322-a-verdict-expires-behind-the-disk.md) a verdict expires behind the disk.
- [1323](1323-abandoned-sessions.md) A full portal kept other relays' abandoned sessions.
- [470](470-a-slow-client-does-less.md) A slow client shook hands with every gateway at once.
- [465](465-deadlines-too-short-for-late-gateways.md) Short deadlines wasted most of a lookup on late gateways.
- [431](431-a-lookup-gave-up-as-a-hold-ended.md) A lookup gave up just as its replicas' hold ended.
- [411](411-the-wallet-keeps-the-directory.md) The first lookup after a launch needed four exchanges in a row.
- [1246](1246-one-address-spent-anothers-credit.md) The name server sent an unproved address more than came from it.
- [1463](1463-a-resolver-with-many-addresses-and-no-tcp.md) DNS did not work through a resolver with many addresses and no TCP.
- [1851](1851-a-rebuilt-gateway-forgets-its-fronts.md) A rebuilt gateway forgets the fronts that it had dropped.
- [210](210-a-portal-and-both-guards.md) Why a portal and both guards can still hide the other gateways.
- [1453](1453-who-has-no-lifeline.md) Who has no lifeline, and who can close one.
- [1324](1324-a-lookup-begins-again.md) One slow replica made a lookup take over 30 s.
- [1325](1325-a-newcomer-restarts.md) A newcomer who restarted repeated the opening exchanges.
- [1331](1331-a-member-that-had-moved-passed-for-removed.md) a member that had moved passed for removed.
- [1332](1332-council-keys-outlived-its-network.md) council-keys outlived its network.
- [1333](1333-links-had-fronts-that-were-dropped.md) links had fronts that were dropped.
- [1334](1334-a-member-with-a-full-disk-was-seated.md) a member with a full disk was seated.
- [1335](1335-three-untruths-in-healthz.md) three untruths in healthz.
- [1336](1336-two-pages-stayed-silent.md) two pages stayed silent.
- [1337](1337-a-repeated-join-exposed-the-ingress.md) a repeated join exposed the ingress.
- [1338](1338-a-link-switched-the-safeguards-off.md) a link switched the safeguards off.
- [1339](1339-standalone-did-not-start-on-a-full-disk.md) standalone did not start on a full disk.
- [1340](1340-join-took-other-roles-ports.md) join took other roles' ports.
- [1341](1341-a-gateway-kept-another-networks-deposits.md) a gateway kept another network's deposits.
- [1342](1342-a-drain-outlived-its-terminal.md) a drain outlived its terminal.
- [1343](1343-an-edit-cut-off-standalones-relay.md) an edit cut off standalone's relay.
- [1344](1344-standalone-left-out-a-udp-port.md) standalone left out a UDP port.
- [1345](1345-an-early-reload-ended-a-role.md) an early reload ended a role.
- [1346](1346-nginx-refused-large-drafts.md) nginx refused large drafts.
- [1401](1401-the-page-invited-a-leak.md) The page invited a leak.
- [1402](1402-closed-streams-hold-no-place.md) Connections were reset well below the limit of 256.
- [1404](1404-without-the-firewall.md) Without the firewall.
- [1405](1405-a-link-was-changed-with-no-lock.md) a link was changed with no lock.
- [1406](1406-expired-certificates.md) Expired certificates.
- [1408](1408-a-lone-servers-restore-with-a-slow-clock.md) a lone server's restore with a slow clock.
- [1409](1409-an-unannounced-nat64-prefix.md) an unannounced NAT64 prefix.
- [1410](1410-forged-refusals-and-floods-over-udp.md) forged refusals and floods over UDP.
- [1412](1412-gateways-that-see-a-client.md) No design bounds the gateways that see a client: a limit.
- [1414](1414-two-lying-stun-servers.md) two lying STUN servers.
- [1415](1415-unknown-lack-of-ipv6.md) A client that cannot tell that it lacks IPv6 may be given it.
- [1403](1403-overload-that-lasts.md) Servers that are short of processors may not recover.
- [1416](1416-a-relays-full-line.md) A relay whose line is full is lost.
- [1417](1417-a-paused-portal.md) A portal on a paused virtual machine vouches for the pause.
- [1422](1422-strangers-can-outvote-a-lone-servers-node.md) strangers can outvote a lone server's node.
- [1423](1423-a-killed-upload.md) The site of a killed client's upload saw no error.
- [1424](1424-uploads-left-to-the-kernel.md) The end of some transfers was left to the kernel (fixed, and only imitated for Windows).
- [1425](1425-resets-overtake.md) A reset can overtake the bytes before it.
- [1426](1426-backups-of-hard-links.md) a backup of hard links passed for the newest data.
- [1428](1428-a-late-status-taken-for-fresh.md) a late status taken for fresh.
- [1429](1429-false-notices-after-a-failover.md) false notices after a failover.
- [1431](1431-no-council-and-two-clocks.md) no council and two clocks.
- [1435](1435-a-consent-never-ends.md) a consent never ends.
- [1436](1436-one-private-relay-fills-a-shard.md) one private relay fills a shard.
- [1437](1437-old-revocations-are-dropped.md) old revocations are dropped.
- [1438](1438-enrollers-answer-recorded-flights.md) enrollers answer recorded flights.
- [1440](1440-silent-ports-show-the-ingress.md) silent ports show the ingress.
- [1441](1441-floods-of-a-third-party.md) floods of a third party.
- [1443](1443-connections-take-a-gateways-last-descriptor.md) Connections took a gateway's last descriptor.
- [1446](1446-a-router-that-keeps-changing.md) A router that keeps changing its port stalled its people for 30 s.
- [1442](1442-memory-between-counts.md) Memory is not strictly bounded.
- [1447](1447-stun-and-udp-both-lost.md) Without STUN, a blocked relay behind NAT is left late.
- [1448](1448-borders-that-spare-fronts.md) A strict line can be taken for open.
- [1449](1449-other-frozen-lines.md) Other kinds of frozen line got no braid (fixed).
- [1450](1450-a-failover-just-after-a-start.md) A failover just after a portal's start ended open connections.
- [442](442-a-lifeline-learns-of-freezing.md) The lifeline did not learn that its line freezes.
- [481](481-evidence-between-stalls.md) A blocked relay that keeps stalling.
- [1451](1451-a-trickle.md) A relay that carries a trickle keeps its people.
- [1452](1452-an-invitation-that-a-restore-had-voided.md) an invitation that a restore had voided.
- [1454](1454-grants-lost-at-both-ends.md) grants lost at both ends.
- [1455](1455-a-false-date-resets-the-month.md) a false date resets the month.
- [1456](1456-a-gateway-can-mark-one-client.md) a gateway can mark one client.
- [1457](1457-secrets-in-arguments.md) Secrets in arguments.
- [1458](1458-secrets-in-variable-time.md) dealing keys and opening a contact were not constant-time.
- [1459](1459-a-replayed-deposit-reads-new-checkpoints.md) a replayed deposit reads new checkpoints.
- [1460](1460-a-stolen-association.md) A stolen association.
- [1461](1461-valid-http-that-is-refused.md) Valid HTTP that is refused.
- [1462](1462-slowed-with-a-neighbour.md) An address can be slowed with a heavy user.
- [1465](1465-a-node-that-nobody-reaches-says-ok.md) a node that nobody reaches says ok.
- [1466](1466-a-trickle-began-the-wait-afresh.md) Each frame of a trickle began the wait afresh.
- [1467](1467-an-overrated-line.md) A session overrated its line, and so made a longer queue.
- [1501](1501-one-wrong-clock-after-a-reboot.md) One wrong clock stops a council that reboots with a member down.
- [1521](1521-a-port-forwarded-to-another-program.md) a port forwarded to the wrong address.
- [1522](1522-a-front-that-answers-with-its-own-page.md) A front that answers with its own page is never left.
- [1523](1523-a-fronts-former-address.md) A front's former address is never left.
- [1524](1524-a-front-that-is-back-in-use.md) A fresh link to a front that is back in use is not tried.
- [1525](1525-a-true-link-called-forged.md) A true link is called forged once a gateway is removed.
- [1526](1526-one-false-link-bars-the-true-one.md) One try of a false link bars the true one.
- [1527](1527-dials-that-never-left.md) On NAT64, an outage of the resolver cost a voucher.
- [1527](1527-nat64-without-a-resolver.md) On NAT64, an outage of the resolver costs a voucher.
- [1528](1528-udp-answers-from-another-address.md) A relay on udp answers from the machine's other address.
- [1529](1529-caddy-rewrites-the-path.md) The lines for Caddy fail in a site that rewrites paths.
- [1530](1530-a-public-resolver-at-once.md) A brief refusal sends a client to a public resolver at once.
- [1541](1541-a-drain-to-a-small-sibling.md) a drain to a small sibling.
- [1542](1542-a-drain-to-a-sibling-with-no-udp.md) a drain to a sibling with no UDP.
- [1543](1543-commands-signed-after-ctrl-c.md) commands signed after Ctrl-C.
- [1544](1544-a-drain-missed-the-end-of-a-download.md) a drain missed the end of a download.
- [1464](1464-a-question-reaches-too-few.md) a question reached too few honest members.
- [1831](1831-the-council-forgets-revocations.md) the council forgot revocations.
- [1601](1601-what-the-council-still-gets-wrong.md) what the council still gets wrong.
- [463](463-a-sibling-searches.md) a sibling searches for a relay that died with its portal.
- [1445](1445-a-reserve-that-is-too-small.md) a home waited for a reserve that was too small for it.
- [1602](1602-an-old-newcomer-stopped-the-council.md) a new member with an earlier program stopped the council.
- [1603](1603-a-second-pass-for-an-old-identity.md) an old identity's negative got a second pass.
- [1604](1604-a-pledge-from-before-the-rules-changed.md) a pledge from before the rules changed seated an old program.
- [1621](1621-unreadable-files-outside-the-ledger-bug-1210.md) unreadable files outside the ledger (bug 1210).
- [1661](1661-a-neighbour-in-the-tunnel.md) A neighbour in the tunnel.
- [1681](1681-refusals-are-recorded.md) A full portal did not record two kinds of refusal (bug 462).
- [1682](1682-strands-fit-the-line.md) A line that froze early cost vouchers (bug 482).
- [1701](1701-a-short-outage-reset-downloads.md) A portal's short outage reset downloads (bug 460).
- [293](293-one-share-for-an-address.md) One share for an address would cost its neighbours vouchers.
- [1913](1913-strands-that-froze.md) Strands to a relay behind NAT froze (fixed in part).
- [1912](1912-a-line-that-drops-bursts.md) A line that drops bursts costs vouchers on `udp`.
- [1911](1911-an-open-gateway-vouches.md) An open gateway vouched for a line that was down.
- [1702](1702-a-refusal-between-two-portals.md) A brief refusal between two portals ends handovers.
- [1731](1731-a-private-link-with-a-newer-operator.md) a private link with a newer operator needed a front.
- [1732](1732-private-links-lacked-signed-fronts.md) private links lacked signed fronts.
- [1733](1733-a-private-relay-changes-operator.md) a friend kept a private relay's former operator.
- [1734](1734-nodes-learnt-a-step-late.md) nodes learnt a step of the time late.
- [1735](1735-nginx-still-took-every-address.md) nginx still took port 443 of every address.
- [1736](1736-a-big-shard-stopped-repairing.md) a big shard stopped repairing.
- [1737](1737-a-port-and-a-late-alert.md) a port left out of the advice, and a late alert.
- [1711](1711-a-restore-of-a-council-that-is-ahead.md) a council whose time was ahead could hardly be restored.
- [1712](1712-a-slow-disk-stopped-the-council.md) a slow disk stopped the council.
- [1713](1713-restore-signed-after-ctrl-c.md) restore still signed after Ctrl-C.
- [1714](1714-a-rebuilt-member-hid-its-full-disk.md) a rebuilt member hid its full disk.
- [1715](1715-a-restart-hid-a-stall.md) a restart hid a stall from the alert.
- [1771](1771-all-of-ipv4-listed.md) All of IPv4 listed.
- [1772](1772-names-after-a-reload.md) Names after a kill and a reload.
- [1773](1773-another-firewall.md) Another firewall taken for ours.
- [1774](1774-private-after-a-refusal.md) Private after a refusal.
- [1775](1775-a-call-from-onstatus.md) A call from OnStatus.
- [1776](1776-invite-and-the-cap.md) Invite and the cap.
- [1777](1777-a-login-of-the-same-user.md) A login of the same user (bug 480).
- [1778](1778-a-filter-before-the-seal.md) A filter before the seal.
- [1779](1779-a-qdisc-in-the-seals-place.md) A qdisc in the seal's place.
- [1811](1811-notices-that-outlived-a-cut.md) A test's cut delivered notices that it should have lost.
- [1812](1812-what-the-fixes-cost-in-a-wave.md) What the fixes cost in a wave.
- [1813](1813-a-gap-before-the-liar.md) A gateway called between a node's death and its liar's start.
- [1931](1931-ci-starved-its-own-timed-checks.md) CI starved its own timed checks.
- [1932](1932-a-new-member-paged-for-an-empty-reserve.md) A new member paged for an empty reserve.
- [1933](1933-links-printed-a-leaked-key.md) `links` printed the link of a leaked key.
- [1934](1934-a-mended-clock-was-ignored.md) A mended clock was ignored.
- [1960](1960-opened-just-after-a-cut.md) A connection that is opened just after a cut.
- [1962](1962-repeated-outages-over-udp.md) Repeated outages stalled connections over UDP, since one refused strand broke a braid.
- [433](433-stalled-uploads-on-windows.md) Stalled uploads on Windows.
- [1832](1832-slow-disks-stall-the-council.md) Slow disks stalled the council.
- [1833](1833-a-drain-before-the-save.md) A drain ended before the witnesses had saved it.
- [1894](1894-a-one-way-call.md) A one-way call loses its address.
- [1896](1896-a-line-that-comes-after-boot.md) A line that comes after boot.
- [2001](2001-root-could-not-restore-from-its-own-copy.md) Root could not restore from its own copy.
- [2002](2002-a-leap-of-time-left-a-member-behind.md) A leap of time left a running member behind.
- [2003](2003-a-removed-portal-was-restarted.md) A removed portal was restarted for ever.
- [2021](2021-slow-public-resolvers.md) No public resolver answered on a slow line.
- [2022](2022-a-shard-full-of-ended-leases.md) A shard that is full of ended leases lists no more relays.
- [2023](2023-a-fresh-link-is-doubted.md) A true new link is doubted, and that is not taken back.
- [2041](2041-no-council-and-two-lost-disks.md) With no council, a relay and a portal that lose their disks serve nobody (open).
- [2061](2061-a-link-local-name-server.md) A link-local name server.
- [2081](2081-a-port-that-closes.md) A relay whose port closes tries no other door.
- [2100](2100-an-eviction-that-went-unheard.md) A client that was uploading did not hear of its eviction.
- [2101](2101-watchdogs-that-stopped-the-tests.md) The fake clock's watchdogs stopped the tests that they watched.
- [2102](2102-the-tun-was-its-own-guest.md) The TUN's own address was taken for a network of guests.
- [2141](2141-a-client-inside-anothers-tunnel.md) A client inside another's tunnel shows its relay to an egress (partly open).
- [2142](2142-a-lookup-inside-the-tunnel.md) A lookup beside `--tun` fails while the relay is blocked.
- [2143](2143-a-closed-port-ends-a-call.md) One datagram to a closed port ends a UDP flow.
- [2144](2144-doctor-and-a-revoked-link.md) `doctor` blames the line for a revoked link.
- [2145](2145-the-last-status-after-stop.md) A listener is not told of `Stop`.
- [2150](2150-joining-a-removed-portal.md) `join` cannot add a removed portal again.
- [2151](2151-a-dead-link-for-volunteers.md) `standalone` prints a dead link for volunteers.
- [2152](2152-standalone-restarts-a-removed-portal.md) `standalone` restarts a removed portal.
- [2153](2153-a-lone-member-without-data.md) A lone member without data said that it was catching up.
- [2154](2154-a-renamed-folder.md) A renamed `standalone` folder does not start.
- [2250](2250-a-restored-time-that-comes-in-steps.md) A restored council's time can come up in steps.
- [2340](2340-a-mark-that-is-its-own-stamp.md) A private relay on Windows keeps its link when it loses its data.
- [2341](2341-a-blocked-volunteer.md) A blocked volunteer was told that they help.
- [2260](2260-a-dial-waits-out-several-stalls.md) People paid to leave a stalling relay that nobody blocked.
- [2261](2261-twenty-thousand-worlds.md) What 20,000 random worlds found.
- [2262](2262-a-block-counted-as-doubt.md) A block was counted as doubt.
- [2264](2264-an-outage-of-stun.md) People paid when only STUN was down.
- [2265](2265-a-relay-that-keeps-changing-its-tricks.md) A relay that keeps changing its tricks can hold someone past the minute.
- [2502](2502-members-remember-stun.md) Bug 2441: members forgot at a restart that STUN had ever answered.
- [2425](2425-doctor-spoilt-a-neighbour.md) `doctor` spoilt a good front, and then blamed it.
- [2620](2620-hostile-controls-vouched.md) Hostile controls vouched for a portal that could make no connection.
- [2530](2530-a-call-lost-its-exit.md) A call on a slow line lost its exit address.
- [2532](2532-a-strand-closed-under-its-writer.md) A strand was closed under its writer.
- [2780](2780-trying-to-break-the-servers.md) Trying to break the nodes' log, the portal's budget and the HTTP/2 server: bugs 2780 to 2782.
- [2533](2533-a-slow-front-seemed-frozen.md) Behind a busy CDN people lost pages, because a slow connection was taken for a frozen one.
- [2800](2800-trying-to-break-the-rule-for-paying.md) Trying to break the rule for paying: bugs 2800 to 2802.
- [2840](2840-four-wasted-vouchers.md) Four wasted vouchers: 2802 and 1912 are fixed, 1892 is a limit, and so is part of 1434.
- [3082](3082-three-failures-of-the-rotation.md) Three failures of the rotation, and a dormant client that kept its gateways.
- [3140](3140-trying-to-break-updates.md) Trying to break updates, the handed-out file, spares and monitoring: bugs 3140 to 3149.
- [3160](3160-trying-to-break-the-household-and-the-browser.md) Trying to break the household, the proxy's password and the browser: a crash, a hang, crash dumps that kept a history, and bug 3160.
- [3100](3100-trying-to-break-the-councils-pipeline.md) Trying to break the council's queue and pipeline: bugs 3100 to 3103, of which the first let one member stop the rest.
- [3200](3200-trying-to-make-people-pay.md) Trying to make people pay by mistake: three ways in which a fault got less than its 5 s, and a page behind a test's download.
- [3120](3120-trying-to-break-quick-verdicts.md) Trying to break the quicker verdicts: seven faults mended, and a sibling that is too slow.
- [3311](3311-relays-on-starved-machines.md) A relay that kept standing still was replaced as soon as its uplink ended.
- [3084](3084-late-answers-behind-nat.md) Answers from behind NAT that are 4 s late cost a voucher. The relay's own datagram now measures the delay.
- [3083](3083-a-relay-on-a-full-line.md) A relay on a line of 6 KB/s was now and then replaced: its portal's own handshakes filled the line.
- [3220](3220-dials-that-never-left.md) Starved phones paid to leave sound relays: their dials had never left.
- [3461](3461-starved-phones-drain-late.md) Starved phones miss their trial's time for a relay (open).
- [3145](3145-strangers-kept-a-release-from-servers.md) Strangers kept a release from the servers.
- [4108](4108-a-restart-behind-nat.md) A self-update behind NAT pauses downloads for about 3 s (open), and three other leads.
- [4389](4389-a-bad-release-stayed.md) A release that panicked or hung kept relays down (with 4390, 4306 and 4357).
- [4303](4303-the-wait-was-a-files-date.md) The wait before a self-update was read from a date (with 4551).
- [4156](4156-the-spare-key-was-dropped.md) `deploy/release` dropped the spare key (with 4558).
- [4154](4154-a-release-filled-the-disk.md) A release filled a server's disk.
- [4103](4103-update-showed-an-address.md) `update` showed addresses to gateways (with 4375).
- [4308](4308-a-restart-dropped-settings.md) A restart dropped settings that came through a pipe (with 4158).
- [4155](4155-published-but-not-offered.md) "Published", of a release that nobody offered (with 4554 and 4153).
- [4374](4374-a-withheld-release.md) A release that was named and withheld stalled updates (with 4307).
- [3221](3221-an-answer-just-before-a-block.md) On a lossy line, one answer just before a block kept people for two minutes.
- [3550](3550-trying-to-break-the-new-rules-for-paying.md) Trying to break the new rules for paying: dials that never leave held someone for ever, and behind NAT a portal's stall was added to a passing fault (3551).
- [4412](4412-a-short-fault-at-a-launch.md) A fault of 2 s at a launch cost a voucher, once three people had left the relay.
- [4051](4051-invite-took-the-users-own-voucher.md) `invite` gave away the voucher that its cut-off user had just solved.
- [4356](4356-spares-after-a-long-outage.md) Clients passed over, and then deleted, spares that the council would have taken.
- [4252](4252-no-dial-without-tls.md) Outages, proxies and borders made clients dial their relays without TLS (also 2442 and 4377).
- [4050](4050-a-look-that-was-lost.md) A successor, and a move in a lane without credit, gave people the look that they had paid to leave (also 4650).
- [4359](4359-starved-relays-were-replaced.md) Running relays on starved machines were replaced (also 4200, 4361 and 4366).
- [4391](4391-an-exit-that-carries-nothing.md) An exit that connected and carried nothing said `ok`, and kept its people.
- [4360](4360-a-far-sibling.md) A relay behind NAT could not reach a sibling that was over 0.8 s away (also 4417).
- [4416](4416-outages-far-apart.md) Outages that were far apart added up, and replaced a sound relay.
- [4371](4371-one-leaver.md) One person who left made a sound relay say `blocked`.
- [4202](4202-no-portal-for-minutes.md) An attached relay went on saying that it could reach no portal.
- [4372](4372-a-missed-shard.md) A portal or gateway that missed a whole shard said `ok`.
- [4553](4553-notices-at-a-stop.md) A portal's clean stop dropped its newest notices.
- [4557](4557-refusals-on-windows.md) On Windows no refusal was recognised.
- [4762](4762-no-reserve.md) With no reserve, a dead relay's people paid for a relay that could have succeeded it.
- [4763](4763-a-dead-reserve-behind-nat.md) Dead relays behind NAT stayed in the reserve, and used up a home's budget.
- [4005](4005-a-restore-forgot-revocations.md) A whole restore forgot revocations, and armings (4004).
- [4152](4152-a-mark-in-the-reserve.md) A byte-order mark in `reserve` brought a blocked front back.
- [4250](4250-long-headers-ended-a-shared-connection.md) One visitor's long header ended a connection that others share.
- [4251](4251-a-missing-part-counted-as-overload.md) A missing part counted as overload, which stopped updates.
- [4254](4254-the-tunnel-knew-only-the-rosters-front.md) After a change of fronts, connected clients showed the gateway their addresses.
- [4255](4255-late-handshakes-froze-a-client.md) Late handshakes froze a client for good.
- [4257](4257-a-fronts-word-ruled-ways-out.md) A front's "busy", or a forged alert, ruled ways out: bugs 4256 to 4258.
- [4555](4555-panics-were-swallowed.md) Gateways and lifelines swallowed panics.
- [2963](2963-a-starved-client-has-no-evidence.md) Starved clients, and those whose path was only late, paid to leave sound relays (also 4415).
- [4413](4413-time-that-was-not-watched.md) An outage between trials counted towards a fault's 5 s, and the last trial was cut short (also 4414).
- [4052](4052-a-stall-was-called-a-freeze.md) One short stall made `status` say for good that the line freezes.
- [4840](4840-connected-while-no-site-answers.md) `status` and `doctor` said that all was well while no site sent a byte (the client's part of 4391).
- [4700](4700-a-mended-clock-moved-the-time.md) A slow clock that was mended by hand put the network's time ahead by its whole error.
- [4160](4160-a-first-own-domain-stayed.md) A gateway's first own domain could not be replaced without an amendment.
- [4730](4730-an-error-page-logged-users.md) A site's error page put a relay's users in nginx's log.
- [4731](4731-first-flights-and-wrong-clocks.md) First flights and wrong clocks: a relay replaced, a client shut out, a replay answered and a false diagnosis, bugs 4731 to 4734.
- [4735](4735-a-guess-began-the-5-s.md) With a wrong clock, a fault of 4 s after a launch cost a voucher.
- [4736](4736-a-home-bought-on-a-failing-disk.md) A move on a read-only disk was lost in a crash.
- [4760](4760-a-guess-barred-the-only-relays.md) Two blocked relays, a blip of STUN or one stall barred every relay behind NAT (also 4761 and 4764).
- [4842](4842-a-stalled-connection-cleared-a-lost-look.md) With no lifeline, the blocked connection made a client forget the look that it had just left.
- [4704](4704-one-wrong-clock-after-a-power-cut.md) After every server reboots, one wrong clock stops a council that has a member down.
- [4701](4701-a-full-portal-kept-homes.md) The council kept seating the relays of portals that could not save.
- [5090](5090-what-testers-found-in-the-clients-fixes.md) Another program's drops held a blocked client for 5 minutes; two false statuses (5094, 5095).
- [5092](5092-sold-tls-again.md) Behind a border that stops TLS, people paid three times for `tls`. A look that is seen to be lost is no longer sold (also 4424). The first voucher is open (also 4365).
- [5120](5120-a-starved-relay-that-does-not-say-it-drops.md) An edit of a test hid a payment to leave a starved relay.
- [5241](5241-a-fault-during-the-first-good-dial.md) After a wrong clock, a fault got a round trip too little to pass.
- [4361](4361-a-slow-portal-says-so.md) Portals that stayed slow gave up sound relays.
- [4364](4364-members-ask-each-other-about-stun.md) Members that had lost their disks denied an outage of STUN.
- [5401](5401-two-costs-of-ruling-a-look-out.md) An app without UDP got no home, and what a censor gains on a rare look.
- [5400](5400-short-visits-kept-a-look-ruled-out.md) People whose visits were short and far apart never stopped ruling a look out.
- [4368](4368-far-notices-are-repaired.md) A notice for a far epoch was never repaired.
- [5090](5090-what-testers-found-in-the-clients-fixes.md) Another program's drops held a blocked client for 5 minutes; two false statuses (5094, 5095); and 5092, which is open.
- [4600](4600-open-bugs-that-were-not-listed.md) Open bugs that were not listed, with their causes and the fixes that were suggested.
- [2423](2423-longer-penalties.md) Penalties that outlast a term, or that any attempt renews (narrowed).
- [3522](3522-guards-that-take-turns.md) Two guards could hold every urgent request (narrowed).
- [5451](5451-a-full-shard-never-caught-up.md) A full shard never caught up after a restart.
- [4398](4398-idle-polls.md) An idle user's polls spent their share of the lifeline.
- [5141](5141-a-burst-of-resets.md) A burst of resets cost a connection.
- [4201](4201-a-lookups-thirty-seconds.md) A lookup's steps each had their own time, and reached few gateways (4603); nodes were late for a directory (4604), or forgot that they had caught up (4601).
- [5130](5130-a-crash-in-the-collector.md) The ledger's tests once died in Go's collector (open).
- [5131](5131-what-is-left-of-the-restore.md) A gateway's copy counted as sound too early (and 5360); a void trial (5132); full disks at the gateways (4053, open).
- [4702](4702-a-full-disk-pruned-the-only-copy.md) A full disk pruned a lone server's only copy of its log; and a hung one outlasted its link (4703).
- [2426](2426-what-a-lost-disk-had-spent.md) A gateway that lost its data forgot which domains it had spent; so does a lifeline its bytes (4405, open).
- [5133](5133-a-test-that-drew-without-a-bound.md) A test drew stamps without a bound, and hung the gate.
- [5201](5201-hostile-members-and-skipped-turns.md) Two hostile members can hold a block for seconds (open); three ways to stall the council that new code had (5202 to 5204).
- [5282](5282-a-starved-relays-word-came-too-late.md) A starved relay's word came too late, and it was replaced.
- [5143](5143-starvation-counted-against-udp.md) Time in which a client was starved counted against its relay on UDP, and four people paid.
- [1413](1413-the-councils-keys-never-changed.md) The council's keys never changed, so an old disk opened every registration.
- [1420](1420-a-long-outage-waited-for-operators.md) A network that had been off for over three days waited for its operators.
- [464](464-five-or-six-members.md) A council of five or six stopped with one member down and one disk lost.
- [4394](4394-conflicting-votes-filled-the-log.md) A hostile member's conflicting votes filled the log.
- [5448](5448-the-puzzles-own-save-failed.md) A home was lost if the puzzle's own save was the first to find the disk full.
- [5402](5402-no-effort-buys-a-rare-look.md) A censor could aim costly vouchers at a rare look; why 5092 and 4365 stay open.
- [4602](4602-grants-dropped-for-nobody.md) A relay's grants were dropped though no council could replace it (also 4600).
- [5440](5440-sent-to-a-failing-relay.md) People were sent to a relay that its portal doubted.
- [5441](5441-too-starved-to-say-so.md) Relays that were too starved to say so lost their patience; an older relay's word was not answered (5443).
- [5442](5442-other-homes-deaths.md) Other homes' deaths cost a voucher (open for silent ones).
- [3493](3493-silence-closes-no-home.md) Silence gathered open homes at one portal; a known address was forgotten in a week (4387).
- [440](440-bounds-that-were-cheap-to-fill.md) 708 bytes told a relay from Caddy (fixed in part), and unread refusals used up its memory (5561).
- [420](420-one-member-took-all-holes.md) One member could use up the holes of a relay behind NAT.
- [4651](4651-escrows-were-lost-in-a-restart.md) Escrows were lost when the council restarted.
- [5562](5562-calls-on-a-distant-line.md) A late opener was timed as a round trip, and calls kept to a frozen connection (5563).
- [5680](5680-a-second-voucher-after-a-failed-check-in.md) A move could pay again for one that had been made (open for one that is held up).
- [5682](5682-a-frame-that-crossed-a-request.md) A frame that crossed a request was taken for its answer.
- [5522](5522-one-fast-clock-set-the-time.md) After the fix of 4704, one fast clock set the time of a small council.
- [5644](5644-a-lossy-link-and-no-excuse.md) A relay in reserve was given up for a lossy link.
- [4431](4431-strain-steered-people.md) Straining portals steered people.
- [5564](5564-witnesses-counted-stun-otherwise.md) Members heard STUN when clients did not, so people paid.
- [5565](5565-a-wave-drained-the-knocks.md) New sessions kept what was answered, and drained their relay's supply.
