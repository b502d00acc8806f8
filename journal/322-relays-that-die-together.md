# Relays that die together are reported together

**Result.** With processors to spare, the p99 of those online fell from 9.1 s to 3.4 and 3.6 s.

**Problem.** On 72 cores `wave.toml` had a median of 3.1 s, and a p99 of 9.1 s that no profile explained. A fifth of the relays die at once, and
so does a fifth of the reserve. Relays that clients complained of were found gone 1.3 s before the idle ones, so 18% of their people were given
a dead successor. A second successor is doubtful, and comes from a small budget, so most waited and then paid. A slower machine had hidden this.

| option | |
|---|---|
| report a reserve relay gone as soon as it is overdue | not built: a mistake restarts an honest relay's probation |
| tell the council which relays not to draw for now | not built: a new message, and new state in the ledger |
| do not count a successor that never registered as doubtful | not built: seats are marked used some time later, and a quick knock-out might slip in between |
| **judge the idle ones as quickly, and wait for them** | built, in package `liveness` alone |

While a client waits for a relay that is late, any late relay is a suspect and has others pinged. The awaited verdict is held for up to
two rounds, 0.5 s, while others are that close behind it. A lone death is found as quickly as before.

**What failed.** The first version pinged nobody who had been heard in the last 0.4 s, though it now began 0.1 s after the death.
`TestDieOffIsReportedPromptly` caught it.

**Limit.** It narrows a race and does not end it. On an overloaded machine the idle relays fell further behind, and 10% of the people on dead relays waited 7 to 9 s again.
