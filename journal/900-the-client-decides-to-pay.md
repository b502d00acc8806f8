# 900: The client decides to pay, and the ledger only checks

**Problem.** Seven places shared the decision to spend a voucher, and the council held three of them. A member kept each complaint waiting until the portal's next handshake, put moves off by five rules of its own, and then wrote its consent to the ledger.
Consents capped the network at about 1,100 moves a second. Waiting complaints were checked again at every block, so the work grew with the wait, and a move cost each member 3.0 to 3.7 ms. And every doubt ended at a 40 s deadline in a paid move, which the model shows to be the costly mistake.

**Design.** [protocol.md](../docs/protocol.md#8-when-the-relay-is-silent) has the rule. A portal signs facts about a relay. A member keeps the newest, and answers a question at once. The client signs a move, and the ledger stops it only if it is stale or needless.
`internal/council/moves` is all of the council's judgement, and reads nothing but the seating. So no member's word is needed, and there is nothing to consent to.

## Choices

These were settled by reasoning, unless a figure is given.

| question | chosen | rejected, and why |
|---|---|---|
| How does a fact reach a client? | The portal sends it to every member, and the client polls | Holding a question until a fresher fact comes saves up to a quarter of a second. But it takes a place at the gateway and the member for each person, which is the work that grew with the wait |
| When does a portal shake hands? | Only while someone asks | Doing so always would mark every relay to its provider. A routine probe is a minute old, so a relay that drops out for a second would look blocked |
| Whose clock? | Client and portal each use a span from a threshold of members, and take its worse end. Two thresholds share an honest member | The portal's own clock: if it is 5 s fast, a dead relay is "heard" after its users failed. An age given by the member: a hostile one lies. A nonce from each client: the fact could not be shared |
| How is a short outage told from a block? | The fact gives the longest gap between handshakes, and the failures must span more | A fixed gap: a busy portal would then have to lie, or say nothing |
| Who must say that no successor will come? | Any one member. The move names its reason, and the ledger checks that | Enough members to include an honest one: every poll would cost every member |
| Do members verify facts? | No. The report that brings them is signed, and clients verify | In Varnia's wave that would be about 50,000 signatures a second at each member |
| A conditional offer? | No | It saves about one round trip. But the ledger would have to carry and verify the fact, or else trust one member |
| Where does a move expire? | In the ledger | At admission only: a hostile member could keep it for ever |

A question can hasten a successor. The member lists the home in its next report, at most once a second. One member's word is enough, since any Sybil in the home could have asked.

**Waits count only while the council can hear.** Seating keeps a second clock, which stops while every portal is silent, and counts a standstill as 5 s. That one clock replaces `returnWait`, `stallWait`, `standstill`, `resumeWait`, `maxPutOff` and `undecidedLife`.
A block's time can be 5 s old, so a refusal is dated by the clock's next step. Dated by its own block, the 5 s in which a relay may restart could have been none.

**Evidence against a home.** Moves that named no relay used to wait 15 s before they counted, with a budget of excuses. Every move now names its relay, so those are gone.

## Measured

`scenarios/wave.toml` on 32 cores of an AMD EPYC, with the two commits in turn. The host was busy at first, so each row gives the time for which the cores waited for it.

| run | commit | cores waited, s | online: p50, p99 | crowd: p99 | mistaken moves |
|---|---|---|---|---|---|
| 1 | 2c2c532b | 4,191 | did not finish in 330 s | | |
| 2 | 96839d1d | 1,324 | 10.5 s, 16.2 s | 11.3 s | 0 |
| 3 | 2c2c532b | 668 | 13.5 s, 26.2 s | 16.5 s | 8 |
| 4 | 96839d1d | 547 | 6.9 s, 10.1 s | 5.5 s | 0 |
| 5 | 2c2c532b | 258 | 7.6 s, 9.1 s | 6.5 s | 0 |
| 6 | 96839d1d | 9 | 7.4 s, 8.9 s | 5.5 s | 0 |

No finished run was void or broke a promise. Each had 153 successors, 13.8 to 14.1% of relays known, and 37 to 38% of the crowd stranded. Servers took 0.20 to 0.21 s an ask at both commits.
So on a quiet host the wave is no quicker than it was, and is far from 4 s. The first byte by any path, the lifeline included, came at a p99 of 13.5, 9.4 and 8.7 s. The wait was not traced.

**On 16 cores** one run was void, and collapsed. Nobody paid by mistake, where over 3,100 did before. But nobody moved at all, though relays were blocked, and only 29% of those online came back, against 41 to 46%. P1 and `recovery` were violated.
The likely cause is that a starved portal gives no evidence, while waiting clients, their lifelines and the portal's handshakes keep the machine full. That was not traced either.

**Full-size runs on enough cores,** one at 998c03d7 and one at 1b62e1d2, were valid, with no violation and no mistaken move. On three or four cores the same scenarios had been void, and had not recovered.

| scenario | cores | figures |
|---|---|---|
| `dark-wave` | 11, 9 | By any path, p99 was 4.17 and 4.29 s for the first crowd, and 4.76 and 4.70 s for those online. All 9 downloads went on. The lifeline carried 88 MB |
| `starved-wave` | 9, 9 | Everyone connected, but nobody who was cut off did within 30 s: p99 was 128 and 126 s for those online. The lifeline saved under 10 s of that |
| `shaky-lines` | 6 | Only at the later commit: 827 asks, and p99 45.5 s |

At 85be1dfa the trials `trapped`, `cheap-attacks`, `fake-relays` and `blips` each passed once, with their terms unchanged. `fake-relays` had failed before that commit.

**A move** took each member 1.85 to 1.97 ms, with its questions, against 3.0 to 3.7 ms before and a target of 0.6 ms. That is one run of `bench`'s `wave -n 20000 -blocked -over 10s`, on the busy host.
Seven members answered all of 2,000 moves a second, with a p99 of 5.9 s. Higher rates, and a whole minute, were not run.

## Bug 323 is a limit

A client signs a move, and it is delayed. In one run the relay then comes back and the client no longer wants it. In the other the relay stays blocked. If the client's later messages are delayed too, the council sees the same in both, and must spend in the second.
A further round only makes its last message the move. The harm is one move for which the client had evidence, within 30 s. That is by the ledger's time, so a hostile member can also slip in a move from just before a standstill, as the council resumes.
`TestAMoveThatWasGivenUpIsNotSpentOnceItHasExpired` and `TestAHostileMemberCannotSpendAMoveThatNoLongerHolds` hold the bound.

## Bug 262

A home that someone without IPv6 has joined is marked, and gets no successor on IPv6. If no relay on IPv4 is to be had, it is vacant like any home when the reserve is empty, and those in it who do have IPv6 pay too.
Homes joined before the upgrade have no mark. Nor does a client that cannot tell that it lacks IPv6 leave one.
