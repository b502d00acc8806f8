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

**Not chosen.** Moving the attack tables to the journal would have saved 1,700 words, but they are current limits and not history.
