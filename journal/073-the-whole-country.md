# From one machine to the whole country

**Question.** Does the wait grow with size? It did not: a p99 of 2.90, 2.73 and 3.29 s at 3%, a fifth and all of Varnia.
[performance.md](../docs/performance.md) has the table, and the violations that the largest run reported.

**What real machines found that one did not.**
- A portal held 1 MiB for each relay after ten minutes. Every probe leaked its connection (1762b84).
- A saturated portal takes live relays for dead: [043](043-a-swamped-portal-judges-nobody.md).
- Links fail in part. Three of 114 machines lost some of their peers for the whole run. Relays there were replaced, as they should
  be, but the checker knows only the faults in its log, and counted each against P5.
- Looking for an address as six bytes stops being exact at gigabytes of ciphertext. The search should keep the bytes around each
  find, so that chance can be told from a leak. See [123](123-an-exact-search-for-addresses.md).

**Power loss.** `scenarios/power-loss.toml` on 30 machines at 3f42842, with the power cut to three single machines, to all 26 that
hold replicas at once, to one with two council members, and to five of seven members at once: no violation, no identity lost, and
every counted ask connected (p99 3.6 s). The checker looks only at what is promised, so it would not notice a lost write that a relay
made again within 30 s.

**Wrong guesses.** Cold connections from gateways to 10,000 nodes, the reserve running dry and the epoch's edge were all expected
to show in the tail. None did. And a small machine was so idle (14% of a core) that the country fitted on 82 four-core ones.

**Not done.** Repeats of the runs at scale, and a run on 1,000 machines. That many were never asked for: a request for 200
was refused once, and later took eight minutes in two steps, so no larger one was tried. (This entry first said, wrongly,
that they could not be had.)
