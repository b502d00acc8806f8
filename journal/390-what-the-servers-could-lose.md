# What the servers could lose

**Result.** The portal, node, gateway, limiters, `rpc`, directories and operators' commands went from about 9,350 lines to 8,960. The aim was 1,300 fewer, and is **missed**.
Nearly all that is left closes an attack that has a test, or carries the promise of 72 hours without a council.

**Problem.** Earlier tries ([261](261-limiters-that-are-not-twins.md), [262](262-directories-as-files.md), [332](332-small-cuts-around-the-edges.md), [360](360-what-the-commands-could-lose.md)) took what was free. This one could pay in speed or comfort.

| was | is | lines | cost |
|---|---|---|---|
| a node's append-only log, with checksums and compaction | one file, replaced whole | 105 | about 80 KB and two syncs for each write, so some 700 MB a day in Varnia (worked out). A shard of 1,000 registrations writes 1 MB each time. A torn file is lost whole |
| an `rpc` connection was a peer and a link, with a sweeper, and a ping before a redial counted | one link | 75 | calls in the first second of a redial to a frozen server wait up to 5 s, and not 1 |
| four trees or maps of owners: the pool, the rate, the gate and the listener | `quota.Node` | 50 | a moved claim is allocated again |
| a portal woke its failure detector by timers on each ping; a second loop watched complaints | one loop, each 50 ms | 40 | not measured. Before [182](182-an-idle-portal.md) removed them, such scans took 0.036 of a core at 2,500 idle relays, beside the 0.059 that is left |
| a loop that picked addresses to tag, by turns | a queue, which takes one address from each wide prefix once it is full | 20 | none found |
| a portal's own search for the least wanted uplink | a `quota.Pool` | 25 | a full portal keeps a waiting relay that is alone in its wide prefix |
| one application for a key at a time | nothing: call-backs are shared by address, and an applicant must be at its address | 10 | one solution can buy many calls to the applicant's own address |
| directories: a second ask after the clock was set, an order of urgency, a race with an event loop | the next round; by epoch; a staggered start | 25 | half a second more after a wrong clock |
| the demo's file of addresses and its retries; `link --qr` and `--png` | `members.json`; `qrencode` | 80 | a resumed demo keeps its SOCKS address; one dependency fewer |

**Two of these were wrong at first,** and the portal's fault tests caught both. A redial whose caller had left never pinged its server, which then counted as down for good
(`TestSavedMeansAMajorityAndWritingGoesOn`; `rpc` now has a test of its own). And tagging one address of a wide prefix at a time was too slow for 160 new relays (`TestSwampedPortalLosesNoRelay`).

**Tried, and put back.**

| cut | saves | why not |
|---|---|---|
| the gateway's gate at `Accept` (851de7f) | 55 | `bench overload gateway`, a handshake each, one run on shared cores. At twice its peak it served 87% against 94%, by processor time. At ten times it served **nothing**, against 43%. Its peak had been measured higher, so that was 14,650 a second against 7,880 |
| the pool's heap, in favour of a scan | 35 | the tests pass, but an owner with 100,000 claims makes each refusal walk them all, under the pool's lock. Not measured |

That benchmark could not start: it looked for records in a reply, and they now travel in the shared payload. It is mended.

**Not built,** with estimated savings.

| cut | saves | why not |
|---|---|---|
| `rpc` over HTTP/2 | 550 | 2.5 times the processor for a call, and a wave is bound by the council's processors |
| no repair between replicas, since relays retry | 140 | a record that four hold, one of them hostile, would stay short of a majority once its relay had gone |
| no cache of grants at a portal | 140 | a portal that restarted in an outage of the council could renew no registration after that epoch |
| nodes keep whole directories, as gateways do | 125 | about 10 MB more at 10,000 nodes, where a node is at its 30 MiB |
| no shedding of hot regions | 55 | it has a test, and bounds what one client can draw from a volunteer's line |
| no alarm at a second directory for an epoch | 35 | nothing else would tell of a restore that left out a live gateway |
| a closed port judged by a count of failed probes | 20 | a portal in trouble would empty its own reserve |

**Not measured.** What a person waits. One run of `brief/rush.toml` on six cores of a busy machine gave no figure: its 2,000 relays were not ready after two warm-ups, and there was no run of the old code beside it.
