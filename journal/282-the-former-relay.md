# The former relay stays a candidate

**Result.** A wrong move costs its voucher and nothing else. A connection that still works is kept when the new home arrives. The relay that was left stays in the wallet for a day,
and is dialled whenever those of the new home are late. A complaint waits for that dial.

| when to dial it | |
|---|---|
| With the home's relays, always | It would often win, and the client would never find out that its new relay works. And every search would call at an address that the censor may know. Not built |
| With the complaint (7e070a7) | Too late. In the transcript the offer had gone before the relay answered, and it was made three times over |
| **With the second round of dials** | Chosen. Its answer comes as the proof of the others' silence does, so it costs a blocked client no time unless it is further away |

**The price.** A lost SYN is now enough to make a client call once at its old address. A censor that blocked that address has seen this client there already, but perhaps not on this
network. The day bounds that. No scenario has a censor that watches for it, so it was not measured.
