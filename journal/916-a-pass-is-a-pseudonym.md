# A pass is a certified pseudonym

**The problem.** A lifeline costs its operator money for each byte. It must admit only people with a home, each within an allowance, with the council down, and without learning who they are.

| option | for | against |
|---|---|---|
| Show the voucher | nothing new | Its key is the identity, and it expires |
| Show the home's key | nothing new | It names the home and opens its registrations, and one Sybil spends its neighbours' allowance |
| A ticket from the portal | no work for the council | Sessions are free, so one puzzle gets any number |
| A blind threshold BLS signature | unlinkable even by a member | See below |
| A threshold of Ed25519 signatures on a pseudonym | no new key, state or primitive | A member who colludes with the lifeline can link it |

None but the last was built. The blind signature was the first choice, and lost on three counts.

- A blind signer signs anything. With the key for homes it would hand out any home's key, and with the key for tags it would let every client test guessed addresses. So it needs a third shared key, dealt anew in every existing network.
- Members cannot see what they sign, so they must remember who has had a pass: a ledger entry for each identity each week, or a table that a restart empties.
- For the same reason it cannot expire without changing the key, or a partially blind scheme that no linked library has in threshold form.

What it would buy is small. Whoever is on a lifeline is also asking the council about their relay through a gateway, from the same address. A gateway and one member can already join those.

**The choice.** The serial is HKDF of the home's secret, the identity and the week. Every member computes the same one, so asking twice gains nothing and nothing is stored. People who were seated before there were passes get one in the same way.
A key of the holder's signs each call, so that one lifeline cannot spend the pass at another. The call is sealed, so that the front cannot follow a serial.

**Cost** (`go test ./internal/proto/pass -bench .`, on a busy machine, without the servers' faster verifier). A member spends 0.12 ms on a pass, besides opening the request: for 10,000,000 people, 17 a second. A lifeline spends 0.64 ms on a call with five votes.

**The allowance.** 128 MB a week is eight minutes at the full rate, against five minutes of doubt at most. One budget for everyone would let 400 passes close a lifeline for the day.
Keeping its second half for passes that have used under 8 MB makes that 3,300, by arithmetic, and most people in a wave need far less than 8 MB. The budget is daily, since a monthly one could be emptied on the first.

**Not solved.** Someone whose last connection was over five weeks ago has no pass until they reach the council. The friends of a private relay have no identity, and so no lifeline.
