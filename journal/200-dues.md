# Dues: what a censor knows follows what it spends now

**Problem.** Patience won. 500 puzzles a day and 180 silent days learnt 60.5% of the relays and cut off 81.6% of people
(`attacks/sleeper`, at 0106595). One puzzle bought a home's successors for ever, and with turnover every home is new in the end.

**Options.** Only the last was built. The figures beside the others are arithmetic, made before any code.

| option | why not |
|---|---|
| no homes: a voucher for each relay | everyone then moves every five days, through homes that a flood has entered. Old, clean homes are what keeps 99% served in a flood |
| close homes at some age | the same, more slowly. A saver enters every home that is opened in its last fortnight, so the flow of people through open homes must stay small |
| a voucher for each successor | a lapsed Sybil must lose its place, or it is an option that costs nothing. The key would then change with the relay, and someone who had not fetched it could not look up while the council is down |
| dues paid with spare vouchers | savings would pay them, and the council would remember 20 million spent vouchers a day |
| a lease that each payment restarts | honest people renew early and so pay two or three times what the censor does |
| **dues for the identity's own key, which add up** | chosen |

**Choice.** A puzzle adds a day and a half, up to three weeks ahead. A new home comes with the 72 hours for which lookups must go on.
- *Savings pay no dues.* A payment must be for a later challenge than the last, and than the identity. So an account is two numbers,
  there is no list of spent payments, and vouchers can last 45 days without helping a sleeper much. They must, so that someone who has
  been away for a month still has one.
- *Keys change daily,* and members give them only as far as has been paid. They come from a hash chain, so an answer has one or two, not
  twenty. Changing only the region would not do: hostile nodes keep the sealed registrations.
- *A re-hop carries no time over.* The old identity keeps the keys that it has, so carrying time over would double it.
- *Someone who has lapsed* is moved by the same single request as someone who is blocked.
- *Payments replace check-ins.* There is one every six days, where there was a check-in every seven, but each also needs its puzzle
  checked. That is why they come in lumps: at 20 million identities, 39 a second.
- *An identity is 32 bytes,* in 4,096 sorted shards. A block sweeps 16 at most.

**Dues alone are not enough.** On the three lanes ("seating: dues, on the three lanes"), at a quarter of Varnia, one seed:

| | known: peak, mean | served at the end | back within an hour |
|---|---|---|---|
| sleeper, 60 silent days | 6.5%, 5.3% | 98.0% | 100% |
| siege without `follow` | 23.3%, 9.8% | 75.9% | 51% |
| siege | 37.6%, 27.6% | 40.7% | 12% |
| flood | 24.2%, 14.7% | 79.1% | 5% |

See [201](201-a-ladder.md) for the other half, and [202](202-the-new-seating-measured.md) for the results.

**Costs.**
- A phone spends about 23 s a day in calm times. The limit of two puzzles a day is counted in finished searches, so the time itself varies by chance.
- Someone who opens the app less than every three days cannot keep up, lapses now and then, and is moved as a newcomer. In calm
  times they notice nothing. In a flood they must climb the ladder. The model's people ask once a day on average; sparser ones were not tried.
- Lookups go on for 72 hours without the council only for those who have paid that far. A newcomer on their second day has not, though
  the relay that they know goes on working.
- A spare is now begun within minutes of the last voucher, not hours, since the app may not stay open. That makes it easier for the council to
  tie the two. It learns that anyway when the spare is spent on a re-hop.

**Left.** A snapshot still copies all identities at once. A censor that follows people at the border needs no dues: a home of 67 nearly always
gives away its successor.
