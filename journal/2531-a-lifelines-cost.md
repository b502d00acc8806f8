# 2531: What a person costs a lifeline

**Problem.** Everyone who is cut off now comes within 2 s. Each cost 5.7 ms and 15 requests, against a roofline of 1 ms. In a tenth of the country the lifelines were full, and shed two requests for each person.

**Method.** `go run . lifeline -cores 1 -n 900` in `bench`: the shipped lifeline on one core. Each person opens a real session, fetches a page, stays 6 s and leaves. `-cdn 16` shares connections, as a CDN does. The host was busy throughout, and its speed drifted by half.

| three runs each, in turn | ms a person | requests | refusals | p99 of the page, s |
|---|---|---|---|---|
| d667d37d | 8.0, 7.3, 7.6 | 17, 16, 17 | 1.3, 0.9, 1.0 | 8.0, 5.1, 5.8 |
| now | 4.4, 4.0, 4.0 | 12, 11, 11 | 0 | 1.6, 0.7, 0.8 |

In a quieter minute it was 3.0 ms and 9.2 requests. The target of 2.5 is missed. In Varnia, where people download and stay longer, it is 6 to 7 ms.

## Each change, one run each

| change | gain |
|---|---|
| **An acknowledgement goes with the next pull;** the first ping waits four times as long; the portal's acknowledgements wait for data | 16.4 → 10.9 requests; 5.9 → 5.2 ms. An exchange in which the client answers news takes one request, and not two |
| **No more connections are freed while all of a node's streams fit** | 100 people with six echoes each, on the fake clock: 2,960 → 1,600 requests, of 1,400 at best |
| **Writes are 25 ms apart,** after a burst of three | Files were 14% of the profile. With the last change, 6.8 → 5.5 ms at 450 people |
| A call's two writes run beside the portal's handshake | Not timed. They used to come before it, one after the other |
| [The door's own HTTP/2](2652-a-gateways-cost.md) | About 5.5 → 3.0 ms, though not at equal loads |
| Running streams' requests go before new calls | Not timed alone. Behind a CDN, three refusals in four had been of running streams |

Bytes that go with a pull are confirmed only by its answer, which may be held. So the next push repeats them, and no push waits for a pull.

**The false ceiling.** When a wave has all arrived the number of requests stops rising, just as at [a CDN's limit](2320-few-connections-to-the-origin.md), and up to nine polls a person followed. The first try credited every pool with the requests that came meanwhile. Behind a real limit those are polls, and joining took 35 s. The second was for the whole front alone, and did nothing behind a CDN, whose nodes each had a false ceiling. A crowd of twenty still has one person polling.

**Two faults.** An uplink had 4,096 streams, so a lifeline with 16,384 places could bring a quarter of them to one portal. A run of 6,000 people on two portals saw 7% refused as full, which may have been that. It now has 32,768.
And the first pause between writes was taken under a mutex, which stopped the fake clock. Both files now share one kind of writer.

## Overload

Busy processes took most of the core, so that two others could overload it. `-ramp`, one run each:

| | peak, arrivals a processor-second | goodput at twice | at ten times | unanswered |
|---|---|---|---|---|
| behind a CDN | 617 | 107% | 95% | none |
| each person shakes hands | 400 | 75% | **69%** | none |

At half the peak, straight afterwards, all were served. The second row misses 80%. Its refusals come before TLS, where only an accept and a close are left to save, and they cannot carry a time.

With about a quarter of a core, 500 people in 2 s are the share of 120,000 on 60 cores. Their p99 was 4.8 s, against 10.5. Five times as many all had a page within 40 s, at the same 4.6 ms each: so five times the country needs five times the cores.

Behind real Varnish and HAProxy with 16 connections, the slowest of 48 people had a page after 3.8 s, where it had been 5.3. A first run of that test shared its three cores with other tests, and failed: pages took up to 50 s, and some were lost. That is [bug 2533](bugs/2533-a-slow-front-seemed-frozen.md).

## What is left

Of a profile at 6,000 people, TLS handshakes are 19%, memory 22%, sockets 10% and the call's signatures 8%. The portal's second handshake, through the new relay, is as it was: resumption saves only a signature, and to drop ML-KEM would cost its secrecy.

**Passes** were all renewed 20 to 40 s into a week. Each now lasts into the next week's first day, by a part that its serial decides. Meanwhile it draws half a share of the reserve.
