# Flooding the ingresses

**What it costs to learn them.** A ticket is good at every desk of its operator, and each desk then names its ingress. So all twenty
in Varnia cost one address and five puzzles. That is read from the code.

**What a flood does.** The model, one seed, 30 days. The censor also has 5,000 identities and never blocks, so 11.5% known is its start.

| flood | a flooded portal | known, peak | served, worst | least secret reserve | re-hops | newcomers' wait, p99 |
|---|---|---|---|---|---|---|
| one operator's four, the next every 6 h | reports its relays gone after a minute | 18.9% | 60.8% | 6.5% | 3.5 million | 53 s |
| the same | gives no word, as shipped | 11.5% | 74.7% | 17.7% | 11.5 million | never |
| all twenty, for a day | reports its relays gone after a minute | 11.8% | 0% | 0% | 2.5 million | 19 h |
| the same | gives no word, as shipped | the run was stopped after 23 minutes | | | | |
| all, for an hour, in a tenth of Varnia over 10 days | the same | 11.4% | 0% | 19.8% | not noted | 54 s |

The fourth row is slow to model, as two million people ask again every two seconds; `ingress-all.toml` is now the fifth.
The first and third rows ran before a home's last seat became revocable. Giving no word keeps the relays secret, and people pay for it:
each flood moves a fifth of them, and over 1% of newcomers never get in. A flood of fewer than all of an operator's portals only moves
relays to a sibling.

**Always sending an address range to the same ingress** was not built. A relay must be able to reach a sibling when its portal fails, so
flooding the first ingress would show the next. Without that, four portals take about eight ranges to find. And the desks are public,
on the same machines. The remedy is more ingresses than can be flooded, or a host that absorbs floods.
