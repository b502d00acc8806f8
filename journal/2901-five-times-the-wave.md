# 2901: five times the wave, through real gateways, portals and relays

**The question.** [2900](2900-a-queue-for-a-whole-wave.md) played all but the members. Do the shipped gateways, portals, relays and nodes move 99% of 600,000 in 30 s? One machine cannot hold them. We expected about 35 s, held up by the gateways.

**The answer is not known: the run is void.** Every generator was late, by 1.5 to 32 s. As it went, **77%** had moved 30 s after the wave began.

## The harness

With `-portals`, `wave` plays only the people. Portals are the shipped binary, and every relay and node runs the shipped code, many to a process. So facts, grants, registrations and the witnesses' disks are real. No traffic is carried.
There were 65 machines of 8 cores: 7 members, 40 ms from each other and from the rest; 24 gateways, since one holds 32,768 requests; 12 portals; 6 for 15,000 relays and 100 nodes; and 16 generators. Each ran this, with its own `-play`:

    go run . wave -blocked -members ... -through ... -portals ... -volunteers ... -gateways 192 -at TIME FLAGS

## 600,000 in a second

`-identities 3000000 -relays 15000 -n 600000 -over 1s -kill 8s -patience 45s`

| | |
|---|---|
| moved within 45 s | 568,040. Of the 31,419 who went without, 26,361 were on the generator that was 32 s late |
| at the other 15 generators | p50 18 to 30 s, p99 35 to 37 |
| processor time for a person | a generator 2.3 to 3.4 ms; gateways 3.1 ms; portals 1.4 ms; each member 0.26 to 0.28 ms |
| answers that the judge counted as wrong | 5,505, of 12 million |

- **The generator is not light enough.** Through HTTP/2 it costs nearly what the gateways do, and has a goroutine for each request. A valid run needs about three times the generators, or one that writes its own frames.
- **The answers that were counted wrong** said that a live relay's home had another relay, was due one or would get none, and stopped some moves from such homes. 541 people were given a successor, which is about ten homes of 11,000. No signature, secret or key was false.
  One of the relays' machines seems to have been overloaded: its registrations took up to 30 s, and 23 were never saved. A portal gives up a relay that does not serve for 20 s, so we think that those relays really did not. **That is not shown:** the run recorded neither which relays they were, nor why. [3100](bugs/3100-trying-to-break-the-councils-pipeline.md#the-live-relays-that-were-replaced) brings it on in small.
- Members cost about what they do among played gateways. Blocks came at least every 2 s, but for one gap of 3.4 s.

## New homes' relays

They must register as fast as homes open, which is about 240 a second. The same machines ran `-identities 200000 -relays 15000 -n 120000 -over 5s -patience 20s`, so that homes were small.

All 120,000 moved, with no wrong answer, and a p99 of 9.1 to 11.5 s. Three generators of 16 were late, so `wave` failed this run too. 1,387 relays registered: **246, 289, 223 and 301** in the four busiest seconds.
From a relay's first sending to a majority of its nodes took 1.0 s at the median, and at most 4.2. The median was the same in the large run, at 40 a second, but is 0.26 s on one machine. We did not find why.

On one machine, five cores run 1,000 relays and move 5,000 people in 2 s. With 4,000 relays and 30,000 people they collapse, since a watched relay costs its portal about 1.2 ms a second, and its own side more. So that rate could not be measured there.
