# 2933: A portal near its limit

**Problem.** In the first run of the whole country in real time, each portal got about four cores, and used 3.4 from the wave's first second. Two of 32 tipped over, for 13 and 27 s. They used about twice the processor time of the others for the same people, who were 40% of those who decided late.

Eight portals' profiles, over the wave's first 15 s:

| | share |
|---|---|
| collecting garbage and allocating | 23% |
| clients' handshakes | 15% |
| opening clients' connections | 10% |
| dialling its own relays | 8% |
| dialling dead relays for siblings | 5% |

The last two fall mostly in the first 6 s, where they are about two fifths of what the wave adds.

**What feeds itself.** This is from reading the rule, and was not traced in that run. While any watched relay was late, every relay that was 0.1 s late became a suspect. A portal that is nearly full makes many so. A suspect is dialled at once and shown to siblings, and if it is watched it gets four handshakes a second for 7.5 s, in place of one. That rule dates from when a verdict took 1.5 s. A relay that keeps its uplink has had 5 s since, so it now has 0.9 s before it is suspected.

**A dead relay's dials,** in its transcript:

| | before | now |
|---|---|---|
| its own portal's | 9 | 8, or 5 if it was found before anyone asked |
| two siblings' | 18 to 24 | 6 |

Siblings used to look from the first round on, again and again. They now look once, in time for a second try if they are unsure. [2620](2620-handshakes-on-demand.md) had tried a later start alone, which saved one look of four.

**Garbage.** A portal's heap is about 650 MB, and a wave allocates that two or three times. Portals, gateways and lifelines now let garbage reach three times what is live, within a third of what the machine has beyond 2 GiB. A small server or a small machine is as before.

**Measured,** by `bench portal -cores 1 -relays 625 -sessions 6250`, in turn, on a machine so busy that the runs disagree. A third of the sessions come back in a second. That portal has no sibling, so looks are not in it.

| | its processor seconds | p99 | memory |
|---|---|---|---|
| before | 7.5, 3.6 | 6.7 s, 3.4 s | 0.6 GiB |
| the new rule alone | 6.2, 6.5 | 6.8 s, 7.0 s | 0.6 GiB |
| and garbage put off in a wave | 4.5, 4.7, 5.4 | 5.0 s, 5.8 s, 5.5 s | 0.8 GiB |
| and one ratio, as shipped | 3.6 | 3.4 s | 0.7 GiB |

So collecting less seems to save a quarter, and the rule's gain does not show here. **Whether portals still tip over takes the whole country to tell.** In three runs with the new rule, 2 to 21 of 125 dead relays were not reported within 20 s, as up to 7 were not in [2621](2621-a-starved-portal.md). A traced run did not repeat it. It did show round trips of up to 0.9 s, which the portal had measured while it was late itself. By the rule, one of 1 s leaves no time to heed a refusal over UDP, which a lone portal needs for a quick verdict.

Under a shortened `floods`, a gateway peaked at 437 MiB and a portal at 358, against that trial's 1,024. That run was void, since its floods fell behind.

**A design that was taken back** is "Put off collecting garbage while a wave lasts". It collected as before in calm, so that a wave would find all its room free. But then a wave touches fresh memory, which in some virtual machines costs more than collecting does: members were slower there with `GOGC=300`. With one ratio at all times, a portal's calm touches it first. A gateway's heap is small in calm, so there the gain is not certain on such machines.

**Not done.** A blocked relay is still watched for 15 s after its people have left. Notices are still 28 for a replacement, and calls to relays behind NAT still reach every sibling. A call could name its portal, since the gateway learns that from the receipt anyway, but a client that has just moved does not know it.
