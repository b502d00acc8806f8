# Places for strangers

**Problem.** A relay kept 256 connections that had not shown the secret, and closed the oldest. At 3,000 a second that is 85 ms, and a
client needs a round trip. In `brief/jam-relays.toml`, 31 people paid to leave a sound relay in 80 s, and one relay was retired; p99 was 4.0 s.

**Options.** Only the last was built.

- *Few places, shared by address.* It fails against more addresses than places, and against a censor behind its victims' own address.
- *A proof of the secret in the first flight.* It makes strangers nearly free, and a new carrier should have it. But the censor that
  jams a relay has usually read its registration, and so has the secret.
- *Enough places for the flood times the slowest round trip.* 8,192 give 2.7 s at 3,000 a second, whatever the addresses. Only when the
  oldest is under 2.5 s old does a busy address pay from its own places. If it always did, a censor that shared a client's address could
  leave that client 43 ms.

`bench jam`: of 20 clients each, those that get through on their first try. One run each, on a loaded machine.

| flood | | a second | 150 ms | 600 ms | 1.6 s | relay's memory | cores |
|---|---|---|---|---|---|---|---|
| empty, from the clients' address | before | 2,748 | 0 | 0 | 0 | 34 MiB | 0.38 |
| | after | 2,832 | 20 | 20 | 20 | 138 MiB | 0.35 |
| empty, from 60,000 addresses | before | 2,993 | 0 | 0 | 0 | 34 MiB | 0.40 |
| | after | 2,997 | 20 | 20 | 20 | 138 MiB | 0.42 |
| a TLS hello and no more, from 60,000 | before | 1,154 | 3 | 0 | 0 | 42 MiB | 1.00 |
| | after | 2,499 | 20 | 20 | 20 | 340 MiB | 1.88 |

The scenario then had no re-hop, no retirement and a p99 of 0.91 s.

**The price** is memory during a flood, far above the 64 MiB that a relay otherwise needs, and 8,192 open files. The hellos would
swamp a relay with one core, as they did before. Both go with a carrier that does no work for a stranger.

**Left.** By arithmetic, keeping out a 1.6 s line now takes 5,100 connections a second, and a 150 ms line 55,000, from 64 addresses or
the victim's own.
