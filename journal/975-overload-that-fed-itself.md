# 975: Overload that fed itself

**Problem.** On half of the cores that it needs, `wave` never recovered ([900](900-the-client-decides-to-pay.md)). A quarter of it on five cores did the same: 54% of those online came back, and one person moved.
That run collapsed before any fault, from people connecting, and gave four homes a needless successor. So later runs had a gentler start.

**The guess was wrong.** We thought that a starved portal gave no evidence. Counting every action showed that nine answers in ten had a fact that said "serving". There were two loops.

- **In the client.** One late control discarded the evidence, and bought a dozen more dials at once. Those whose relay was only slow joined in, at 80 a second. There were 500 dials a second, for 40 connections. The client's work now thins out.
- **In the portal.** Each of those people had a relay watched. A handshake at a relay costs the portal about twice what a client's does, and does not wait at the gate. So the gate kept the portal's timers prompt, and it never knew that it was short.

**The choice,** in [pacing.go](../internal/portal/liveness/pacing.go). Refusing a client for lack of a processor now counts as being short. The handshakes then get a quarter of their budget, and relays that still bring clients take turns.
A relay that has only yet to register is not dialled, and facts leave once a tick.

| a quarter of `wave` on five cores, one run each | online, back | p50, p99 | moves | mistaken |
|---|---|---|---|---|
| before | still collapsed when stopped, a minute after the block | | about 150, nearly all in the last 10 s | |
| with both changes | 100% | 10.3 s, 37.5 s | 540 | 0 |
| at 2d9550a4, with a cheaper council, tunnel and Varnia too | 100% | 8.9 s, 24.3 s | 540 | 0 |

The two changes were not run apart here. [976](976-a-portal-and-a-gateway-at-full-size.md) has the portal's alone.

| tried | result |
|---|---|
| Half the budget | It hardly binds when an eighth of the relays are watched. A crowd cost 11 and 16 CPU seconds, against 5.4 to 7.0, though other things differed too |
| Passing handshakes through the gate | Not built. One that the gate refused would look like a relay's silence |
| A window of open handshakes | Not built. Hostile relays could hold it, by answering slowly |

## Bug 50 stays open

With 0.08 of a core, p99 was still 59 s. Answers wait 1 to 3 s inside it, so its facts are late and their gaps long, and it refuses many clients.
The profile is flat. A quota stops the whole process, and the gate takes that for waiting, and admits more. A gate that counts processor time has not been tried.
At 2d9550a4, once each, the worst p99 was 69 s in `overload-short-portal` and 34 s in `overload-short-portal-briefly`. The trials scale by a control, so a cheaper portal is given less.

## Found on the way

`TestHostileControlsCannotHurryADecision -seeds 400` finds a sound relay gone at seed 322, with or without these changes. There 20 of 50 relays are hostile, three in ten of the rest leave, the portal's link queues, and its sibling misses everything. It was not traced.
