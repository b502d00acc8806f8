# 2961: 10,000 nodes on failing machines

**The question, written before the run.** Do P1 to P4 hold when 10,000 nodes, 2% of them the censor's, have disks that really lose unsynced writes and links that really fail?
One machine can drop neither, and cannot hold their 110 GB. Forty can. We expect that they hold, and that the harness allows too little time for a machine's 250 nodes to start again.

**Result: void, and not clean.** P2, P3 and P4 held throughout, and no identity was lost. Nothing was violated through the first four faults.
Then every server lost power at once, and starting again kept the machines full for 35 to 85 s. All 42 violations fell in that time.

## The runs

Both were `failing-machines`, just after the commit "Follow a moved line in the hostile member's build", and before most of the mends that followed [2960](2960-the-whole-country-in-real-time.md). Forty machines each had 250 nodes and a share of the relays, in five sites. Eight had the censor, seven members, four gateways, four portals and a lifeline, and two the people.

| | cores of a machine of nodes | relays | core-hours | verdict |
|---|---|---|---|---|
| 1 | 2 | 6,000 | 10 | **Given up** at 110 s, before any fault. The machines had been full since the warm-up, and relays could not register |
| 2 | 4 | 3,000 | 27 | below |

    varnia run scenarios/failing-machines.toml --hopscotch ./hopscotchd --hosts @hosts.txt --index N --out out --state disks \
        --large 8 --inland 2 --council 7 --gateways 4 --portals 4 --lifelines 1 --warmup 110s

| seconds | fault, made from outside |
|---|---|
| 21 and 24 | a machine of nodes loses power, for 10 s |
| 41 to 81 | a site is cut off: a fifth of the nodes and relays, two members, a gateway and a portal |
| 96 | another such site loses power, for 10 s |
| 133 to 169 | two sites are cut off, so that the council has no threshold |
| 181 | all 47 machines of servers lose power, for 5 s |

| promise | checked | violated | where |
|---|---|---|---|
| P1 | 5,037 | **15** | Waits that began at 181 to 185 s and ended at 220 to 223. The log has a machine well 2 s after it returns, but the median one was 95% busy until 220 s |
| P2; P3; P4 | 12,755; 15,713; 8,235 | none | |
| P5 | 14,332 | **15** | Relays replaced at 249 to 263 s. Fourteen were on two machines that were still full at 250 s |
| `recovery` | 12,608 | **7** | People whose relays were on those two, or on one other |
| `vouchers` | 567 | **5** | People who paid at 224 to 228 s to leave relays of one machine, which was full until 250 s |
| P6; P7; `identities` | 29,710; 11,927; 296 | none | |

It is void because one machine's clock was known only to within 1.4 s. Of 11,927 asks, 6 failed.

## What it leaves open

**The five payments are unexplained** (bug 2963). Three left `udp` relays, and two `tcp`. That machine's own meter, which reads once a second, then ran 3.5 s apart. So its relays may have stood still for over 5 s, which people may pay to leave. The record does not show that they did.
The code had the fix for [2802](bugs/2840-four-wasted-vouchers.md).

**The violations come from the packing,** by inference: a volunteer starts one node, not 250. A node takes about 0.2 s of processor time to start.
But the checker was right to count them, since it was told of no overload. We did not lengthen the 2 s afterwards. A run that could be clean needs about 60 nodes on eight cores, or restarts of one site at a time.

The thousand machines that the requirements name would have cost 200 core-hours merely to start, and were not tried.
