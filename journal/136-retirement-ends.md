# Retirement ends

**Problem.** Five people who took a live relay for blocked retired its address for good.

**Options.** An address comes back after a term, as a known one that is drawn last. Each further term is four times as long; other
factors were not tried. The model, one seed, 60 days, with 30% of relays long-lived. All but `siege.toml` are a tenth of Varnia. These ran
before a home's last seat became revocable, which is why so few are served in the siege.

| first term | a day | a week | four weeks | for ever |
|---|---|---|---|---|
| `siege.toml`: re-hops | 444,838 | 433,092 | 419,569 | 412,672 |
| the same: served at the end | 26.9% | 27.0% | 26.5% | 26.4% |
| 500 puzzles a day, with `grind`: re-hops | 411,743 | 410,503 | 412,384 | 422,559 |
| 500 a day spent on leaving relays that are never blocked: known, peak | 8.7% | 7.6% | 7.3% | 7.3% |
| 40% of relays blocked every ten days: served at the end | 23.7% | 40.1% | 23.0% | 20.4% |

**Choice** (4d65a71). A week. It costs 5% more re-hops than for ever in the siege, and a day costs 8%. The last row swings too much
to count for it. The model makes no mistakes, so it shows what coming back costs and hardly what it gains. The gain is in a small
network, which a few mistakes could empty.

**Left.** A relay that still has members when its term ends goes on serving them, and gets no new ones until they have left or been
forgotten. Its homes stay retired, since one of them may hold the informer.
