# 4880: the rules of revision 5

**Problem.** Several fixes change what a block does, and the ledgers of 259a0610 must replay as they were decided.

**Choice.** One more `seating.Rules`, begun by a mark as in [2240](2240-the-rules-of-revision-4.md). Each set now has its own name, since "the present rules" had been used to mean revision 4's. A new rule goes behind `Follows(seating.Revision5Rules)`.
`TestBlocksOfRevision4AreReplayedAlike` holds four traces from 259a0610, with armed vouchers and waves.

**Older programs keep working.** Nothing that they read has changed, so servers still serve revision 4, and there is no day on which all must update. The one field that was dropped stays on the wire as a zero. A new network admits only revision 5, which is how its council knows to begin under the new rules.

## What they cost in the model

Seventeen scenarios were run under both sets of rules, at a tenth of Varnia and with one seed: `enumeration`, `3-silent`, `4-daily`, `4-daily-cry-wolf`, `6-knock-out`, the three of `carriers`, `knock-out-long`, `knock-out-silent`, `sleeper`, `follow`, `everything`, `squat`, `followed`, `nat` and `part-time`.
No peak or mean of the share known rose by over a quarter of a point. Outside `follow`, `followed`, `everything` and `lost-then-strike`, none changed at all. Those runs were of the first form below; the later forms were run on the scenarios named here.

One thing did get worse. In `lost-then-strike` a wave finds a lane with no credit, whose open homes of the wanted look are truly blocked. Most movers have lost only an address, and their old look would have served them.

| a mover then gets | moves | asks with several | asks over a minute |
|---|---|---|---|
| its old look, as under revision 4 | 108,957 | 1,420 | 0.011% |
| the wanted look, though people have left it (the first form) | 122,365 | 6,863 | 0.056% |
| nothing, if its old look was to be had | 120,075 | 6,948 | 0.578% |
| nothing | 113,595 | 4,860 | 0.586% |
| the wanted look, unless three have left each such home | 110,738 | 2,621 | 0.012% |
| **the same, unless three and a quarter have** | **117,297** | **3,613** | **0.029%** |

We expected waiting to save the vouchers, and do not know why it saved so few. Our first guess at the cause, that they shared idle relays which were blocked, was wrong: forbidding that changed nothing.
The fifth row is the cheapest, but three puzzles for each open home would let a censor have people sold the look that they had lost. The last cost 8% more moves in this scenario than revision 4 did. Since nobody keeps the look of a retired home, that is 4%: 113,502 moves, and 2,873 asks with several. Under it `follow` peaks at 38.0% against 37.8%, and `followed` at 7.7% against 8.4%.
