# The docs, rewritten for their readers

**Result.** README.md, SECURITY.md and docs/, without the two protocol pages, went from 26,760 words to about 16,000 (by `wc -w`). Each page names its reader and task in its first line.

**Problem.** The pages had grown as a log: each run was added to the last, and private words went unexplained.

| what | where it went |
|---|---|
| every run but the latest of its kind | [406](406-measurements-up-to-f55731a.md), unchanged |
| the model's targets, bounds and lesser rows | [407](407-the-models-tables-at-d4b81a6.md), unchanged |
| the table of trials, and that of broken builds | dropped: each file in `scenarios/promises` and `internal/varnia/trial/builds` describes itself |
| the table of easily confused words | most were renamed; the rest are in the new glossary |
| live-runs.md, and the trials and void runs of promises.md | testing.md |

**What it costs.** The scenario reference no longer gives every strategy's exact numbers, nor every key of a report. The attack tables have one column for cost where they had three. All of the old text is at 3bf9b2c.

**Checked.** The 18 command blocks of operating.md were cut from the page and run at e0aacdb, with the shipped puzzle, on 30 hosts made of network and mount namespaces: founding, replacing a member, rebuilding one from its
keys, a restore, and an upgrade of each role. A page loaded after the founding, the replacement, the restore and the upgrade. A script stood in for systemd, and there was no CDN. The guide had left `keys.tar` readable by everyone, and no longer does.
`e2e/docs_test.go` checks links, paths and the journal's index.

**The plot** is `promises/online` on six cores. It was run twice: those online had a p99 of 3.62 s at bbffd91, and 3.83 s at a3a1c80, which is the one shown.

**Not chosen.** Moving the attack tables to the journal would have saved 1,700 words, but they are current limits and not history.
