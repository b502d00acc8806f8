# What the trials found after the carriers and the one request

**A briefing that waited** (`relays-crash`, P5). A relay was paused. With no heartbeat its portal did not know, so the council made it a
successor, found it gone a second later, and seated another. On waking 24 s later it read the first briefing from its socket, and set about registering in a home
whose new relay was well. The write got no further than its dead trunk, but after a shorter pause it could have. The race was always there, and pinging on demand made it likely.

A relay now ignores the seats in a briefing that is older than its trunk's lag explains, and the portal repeats one that was acknowledged late.
Pinging a relay before each new seat was not built: it costs every refill a round trip, and only narrows the race.

**A queue that said nothing** (`cheap-attacks`, on a slow 8-core machine: 1,322 mistaken re-hops, 24 sound relays retired, 16 waits of a minute). The run before the gate of
journal 210 had none. A job is refused only once 256 others have passed it, and a portal that is never idle starts one each 5 ms. So under `fill_portal` a handshake could wait for seconds,
while pings, which pass no gate, were answered at once. To a client and the council that is exactly a relay that forwards nothing. The cause is inferred from the phases of the asks, and was not traced in the portal.
A handshake now waits 200 ms, and is then told that there is no room.

**A seat from the backup** (`random-73038873`, recovery; **not fixed**). The council was restored to a copy taken while a home's relay was down. After the restore the home was shown a relay
that it had never seen, although its first relay and the lost history's successor were both well. The history suggests that the copy had already seated that relay, which was killed before it could register: the lost history
refilled this home in the same instant as that relay's other homes. So a restore can show a home one more relay. A restored state cannot know which of its last seats were
ever used. Giving up those of its last seconds would narrow this, and was not tried. The schedule is in `scenarios/known`, and not among the trials.

**The last run,** of 50bc519 on 8-core machines and one of 32: every trial passed, with 21 fresh schedules, and all 18 broken builds were caught. Two earlier batches had 16 fresh schedules, and found only the seat from the backup.
Real power loss was not tried.

**A download that broke** (`TestDownloadSurvivesItsRelays`, once, after that run). The demo's twenty relays are split among two portals and two carriers, and a successor kept its carrier sooner than its portal, where the session is.
The logs support that cause without proving it. Running the test on one carrier at a time passed, but an independent model's review rightly called that weaker. So the test is unchanged, and in a network of under 320 relays a successor now
keeps the portal first. Larger networks are as before: one whose portal has no reserve on a carrier still breaks downloads. The cure is to hand sessions from portal to portal.
After that change the test passed 69 runs of 70. The other lost its download at the first kill, and **was not traced**. A unit test of the new rule passed without it too, and was dropped, so the rule has none.

**Five vouchers in `quick-restarts`** (**not traced, not fixed**). Six small trials ran once more after that change, on a busy machine. Five passed. This one broke no promise, but counted 5 mistaken re-hops where it
allows none. It had passed at 5aa67eb and 50bc519.
