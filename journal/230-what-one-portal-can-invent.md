# What one portal can invent

**Result.** One portal's key no longer stops enrolment, and wins a third of the new homes where it won nearly all. Over weeks it
still gains more than a third of the people.

**Problem.** The council cannot check that a relay exists. Its table had one bound for everybody, and the cap of
[137](137-an-operators-share.md) was on an operator's share of *all* homes, which moves slowly.

| one portal reports 1.1 million relays | 96af294 | now |
|---|---|---|
| *seating alone: 40,000 relays, five operators* | | |
| enrolled | 1,008,576 | 30,768, beside its 2,000 real ones |
| a volunteer at another operator | refused | enrolled |
| of the next three lots of 50,000 re-hops, on invented relays | 91%, 99%, 99% | 29%, 34%, 33% |
| the same, with all four portals of the operator | not run | 30%, 33%, 34%, of 123,072 enrolled |
| successors of other operators' relays, on invented ones | 0 of 106 | 0 of 98 |
| *real processes, seven members* | | |
| relays in the table | 930,000 when the tool gave up, at 200 s | 32,800, of 1,053,500 reported |
| a member, from 77 MiB | 2.2 to 2.7 GiB | 214 to 232 MiB |

**The table.** A portal may have 32,768 relays in it, and an operator 131,072, gone ones included.
- A relay counts against the portal that enrolled it. By its present portal, either a move could be refused or two siblings could pass relays along.
- Varnia needs at most 96,000 entries (40,000 live, and a week of 8,000 a day), so it fits under one operator with four portals.
- With gone relays kept for a week, about 1,200 addresses that change keys could have used up an *honest* portal's bound (calculated). So a gone relay is
  now kept for two probations, unless a home holds it or it is the last record that its address is known.

**The share.** A draw now picks the operator first, by its networks in reserve, counted up to a limit that leaves none of n a chance over
2/(n+1). It needs no state. The old cap went, since it worked against this: beside one established operator, a new one won 99.8% of the draws.
Successors had one more hole. When relays were scarce a home shared any recent successor, and a portal can make those at will. It now shares only within its operator, until
there is no reserve at all.

A first version drew again, among fewer operators, whenever the one drawn had no fit relay. With three operators of five silent, an inventor then won 91% of draws.
Each operator now offers a relay first, and there is one draw among the offers.

Not built: counting each operator's recent draws. Most draws are honest operators' own successors, so a third of them would cover every new home.

**The model's rows** did not move, but for the one below. Peak and mean known, with seed 1 unless it says otherwise:

| | before | now |
|---|---|---|
| `enumeration`, worst of five seeds | 11.5%, 2.0% (the threat model) | 11.5%, 2.0% |
| `5-million`, worst of three | 7.0%, 6.3% | 7.0%, 6.4% |
| `6-knock-out` | 22.8%, 3.9% | 22.8%, 3.8% |
| `flood` | 29.8%, 18.0% | 29.9%, 17.8% |
| `fakes-many-networks`, served at the worst | 95.1% | 95.2% |

That table is of the first version of the draw. With the second, `enumeration` gives 11.58% and 2.0%, and a load of 137 where the threat model had 123 from an older commit; we did not trace which change raised it.
`fakes-many-networks` is still at 95.2%, `ingress-all` has 16,992 re-hops, and `crowded-networks` breaks P5 in none of 47,224 checks.

A wrong guess: `5-million` first looked worse, with 171,000 re-hops against 165,000 on two seeds. On the third the two changed places.

One row did move. On 2 seeds of 11, against none before, `ingress-all` had over 460,000 re-hops for the usual 17,000. The last resort for a new home
took relays at silent portals, and people paid to move among them. It searches the end of the table, which probably holds more live relays now that gone ones leave it sooner. It no longer takes those, and both seeds are back at 17,000.

**Left.** Invented relays still count as capacity. They swell the lanes' budgets (1.8 times for one portal, 4.2 for four) and make homes smaller, so the honest
reserves run out, and then the cap gives way. In the model of `enumeration` with 1% turnover, one portal added 30,000 relays that carry traffic and never leave:

| people at its operator, from 20% | day 5 | day 20 | day 30 | day 50 | day 60 | least honest reserve |
|---|---|---|---|---|---|---|
| 96af294, which would have taken a million relays too | 30% | 31% | 33% | 44% | 40% | 18% |
| now | 22% | 27% | 35% | 45% | 45% | 11% |

The cure is to size homes by something that no portal can inflate. Counting each reserve only up to the operator's share was not built: one of two operators
could then make relays look scarce by having few. Within an operator nothing limits one portal's share of the draws.

## A carrier that only the inventor has

A wish to avoid carriers was honoured if an eighth of *all* relays remained. So 6,000 invented `web` relays, beside 40,000 real ones, took 100% of 100,000 re-hops that avoided `tcp` and `udp`.
Now more than half of the operators must each have that eighth, and the same attack takes 39%. With one operator the rule is the old one. One operator of five can also no longer
make a carrier look rare, by inventing relays on another; one of two can.

**Left,** by calculation. A wish still filters the cohort, so an inventor whose relays all suit it gains over its third: up to eight ninths, where just two of four others have just an eighth on that carrier.
And a successor keeps even a rare carrier, so a home whose operator has none left may go to the only operator that has one.
