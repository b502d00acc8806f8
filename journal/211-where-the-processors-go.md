# Where an ask's processor time goes

**Problem.** `brief/rush.toml` cost the servers 36.0 ms for each ask at 0106595, on a quiet machine. `perf record -g` over the whole run
accounts for 29.1 of them:

| ms for each ask | council | gateways | portals | nodes | all |
|---|---|---|---|---|---|
| checking signatures | 3.05 | | 0.04 | 0.72 | 3.8 |
| signing | 0.80 | | 0.07 | 0.03 | 0.9 |
| HPKE | 2.03 | 0.05 | 0.73 | 1.31 | 4.1 |
| TLS handshakes | | 0.55 | 0.97 | | 1.5 |
| consensus and disk | 1.74 | | | 0.26 | 2.0 |
| sockets | 0.88 | 0.58 | 0.88 | 0.51 | 2.9 |
| the scheduler: sleeping and waking | 2.19 | 1.02 | 1.13 | 1.33 | 5.7 |
| garbage and stacks | 0.70 | 0.40 | 0.54 | 0.87 | 2.5 |
| the rest | 1.86 | 1.19 | 1.51 | 1.18 | 5.7 |
| all | 13.25 | 3.79 | 5.87 | 6.23 | 29.1 |

No cause has more than a fifth. A quarter of the whole is spent before time zero, on starting 500 nodes and enrolling 2,000 relays. So only
fewer requests can bring a threefold gain. These changes lie beneath that.

| change | before | after |
|---|---|---|
| CometBFT v0.39. In v0.38 the reactor copies the round state every 100 µs, for ever | seven idle members: 0.68 of a core | 0.30 |
| HPKE from CIRCL: opening, sealing | 93 µs, 181 µs | 57 µs, 92 µs |
| servers check Ed25519 with curve25519-voi, set to accept what the standard library does | 99 µs | 56 µs |
| 32 MiB of ballast at members, gateways and portals; nodes collect garbage at Go's usual pace | 1.83 ms an ask | 1.20 |

The times in µs are the best of 25 short runs. The other "after" figures are from a run at a load average of 130, which inflates them.

That run, with all four changes and before an ask became one request, cost 32.7 ms an ask. It was void, and no run was made in turn with
the old build on a quiet machine, so the gain as a whole is not established.

Both libraries were in the binary already. Clients keep the standard library's Ed25519, and so does all signing: curve25519-voi signs in 21 µs
against 43, which would save 0.45 ms an ask, but it would hold the secret keys. Checking a voucher's five signatures as a batch was not tried,
since a batch accepts some signatures that a single check does not.

**Not done.** The reactor's gossip still wakes every 5 ms for each other member, and passes every vote over every link. Sending votes directly
would save an estimated 2 ms an ask, but would replace the part of CometBFT that keeps it live. Profile-guided compilation was not tried.
