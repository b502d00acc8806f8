# 5560: Counting calls by a pass (bugs 420 and 1441)

**The problem.** A call shows only the home's secret, and may name any address. So one member could take all of a relay's holes ([1141](1141-whose-holes.md)), and have it send 100 datagrams a second to strangers ([1441](bugs/1441-floods-of-a-third-party.md)).

**The design.** The council already gives each identity one pass a week, for the lifeline. It is now fetched wherever STUN is listed too. [nat.md](../docs/nat.md#whose-holes) has the numbers.

1. Calls have no pass at first, and share one allowance. A call beyond that is refused at once, and is not used up.
2. The client then sends it again with its pass, signed for that very call, and sealed to the operator's key. That is mapped to X25519, as the stream's handshake does.
3. The portal verifies it, and tells the relay only a tag: a keyed hash of the serial, the relay and the present ten minutes.
4. Tags take turns at the portal's places and the relay's holes. Each has its own small allowance of holes through which nothing comes.

A flight gives back one hole. It used to clear its address's whole count, and for a tag that would let a flood go on by answering now and then. The count for each /24, which 1441 had to undo, is back: to use it up now only makes a neighbour show a pass.

Each field is added at the end of its message, so a party of revision 4 ignores it. The proof that named no key, for older portals, is deleted.

| party | learns | can do |
|---|---|---|
| a gateway or front | That a call has a pass | Strip it. The call is then refused, and a copy through another gateway still works. With the home's secret it can forge a refusal, and so have the pass shown to the portal |
| the relay | That two calls with a pass, within ten minutes, are one person's | Refuse, to have passes shown to the portal |
| the portal | The weekly serial of someone who was refused. By timing it can link such sessions within a week. **That is the price** | Refuse on purpose |
| a member of the home | Nothing | Make everyone show passes. With n passes it gets n turns, so by arithmetic 300 delay a call beyond its 3 s |

Nothing is stored. A lost disk, a restart or a restore only resets the counts. A client with no pass, while the council is down, fares as before under a flood.

**The first draft** added the pass to every dial after the first, and gave calls without one only 64 holes at once. A model that attacked it on paper objected that in a wave every first dial fails, so portals would see all passes, and check a signature for each. So the pass awaits a refusal, and calls without keep the 2,048. One puzzle can therefore still send strangers that many datagrams, once: 131 KB at most.

| rejected | why |
|---|---|
| The gateway counts | It would see a weekly name beside an address, and a hostile one would count nothing |
| The relay sees the pass | It could follow a person from one address to the next for a week |
| Blind tokens | They would link nothing, but need an issuer, a stock in the wallet and a memory of spent ones at every portal |
| Only the relay signs refusals | A flood fills the portal's places first, so honest calls would hear nothing |

## At the exit

Datagrams to silent targets were limited for each session, of which one puzzle buys any number, and attempts to connect not at all. A limit for each client's address would not do either: a relay gives the first four connections of an address unlinkable names, and each reconnection a new one. So the supply is the relay's, and sessions draw on it by turns. What is answered is given back ([5565](bugs/5565-a-wave-drained-the-knocks.md)), so browsing draws almost nothing. The kernel still repeats each attempt up to five times.

## Measured

All on the fake clock, but for the last row.

| case | before | after |
|---|---|---|
| a launch while a member uses up that person's holes | no receipt | a relay in 0.63 to 0.77 s |
| 300 people in 40 networks dial a blocked relay six times, or arrive at once, with no passes | | none is refused |
| one puzzle's datagrams to scattered strangers, after the first 2,048 | 100 a second | 11 |
| packets in 10 s from 100 streams that keep connecting to a silent address, once what was saved up is spent | 12,441 | 1,937 |
| a page of 30 hosts, 3 of them dead, beside one flooding session at the same address; beside 20 | | 0.3 s; 2.2 s |
| checking a pass, on a busy core | | 0.41 ms |

**Tests.** `TestAMembersFloodOfCallsKeepsNoNeighbourFromTheirRelay`, `TestOneMemberCannotUseUpItsHomesHoles`, `TestAPassGetsPastAFloodAndAGatewayThatStripsIt`, `TestOnlyARefusalBringsThePassAndIsNoReceipt`, `TestAWholeHomeNeedsNoPass`, `TestOnePuzzleSendsStrangersElevenDatagramsASecond`, `TestAClientCannotHaveThePortalFloodASilentAddress` and `TestSessionsThatKnockInVainGainNothingByNumberAndStarveNobody`.
