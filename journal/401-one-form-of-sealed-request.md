# One form of sealed request

**Result.** Every sealed request and reply is a head for one server, followed by a payload that several may share. That removed a second form, with its own kind, marker byte and framing: 35 lines fewer, even with a new package.
The servers' half (`message/recipient`) and the messages that only servers send (`message/control`) have left `hopscotch`: about 190 lines.

**Problem.** Clients sent a request once beside seven small sealed ones, to spare a slow line. Servers and relays sealed theirs whole. So each function had two paths, and a second implementation needed both.

| option | |
|---|---|
| only the whole form | the smallest, but a home request and its answer would cross a client's line seven times. Not tried: people would wait longer |
| **only the shared form, with the payload appended when nobody shares it** | (chosen) the head has a fixed length, so a gateway just concatenates |

**Cost.** A client's bytes are the same to within five for each server. Between servers, and from a relay, a request is 80 bytes longer and a reply 52, and each takes one more hash and key derivation at each end. The processor time was not measured.

**Cuts that did not pay.**

| cut | lines | why it stays |
|---|---|---|
| verifying a home request's signatures in a batch | 25 | it halves the council's main cost in a crowd |
| not opening a renewed registration again | 15 | a pairing for each relay at each lookup |
| skipping rosters with the same council in `Certified` | 12 | a forged grant for epoch 0 would cost signature checks for each of up to 4,096 rosters |
| moving `record`'s settings and era IDs out of `hopscotch` | 55 | they are methods on private fields, or would make tests import in a circle |

`.ci/size` fails above the budgets in `.ci/budgets`.
