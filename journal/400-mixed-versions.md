# Mixed versions

**Result.** A client or relay that is never updated keeps working until a threshold of the council signs that it is too old. It is then told so, and spends no voucher.
The rules are in [protocol.md](../docs/protocol.md#11-mixed-versions). They cost about 135 shipped lines, 2 bytes in a registration and 5 in a home request.

**Problem.** Every reader refused bytes left over, unknown values and any version but 1. One new field would have cut off every phone, and a phone behind a censor may have no way to fetch an update.

## Adding to a message

| option | for | against |
|---|---|---|
| negotiate a version | the usual way | a sealed request has no round trip to spare, and one registration is read by clients of all ages. Every server keeps a coder for each version |
| tagged fields (protobuf, CBOR) | anything can grow anywhere | one value has many encodings, so a signed record must be kept as bytes, or becomes malleable. Every layout changes. Not tried |
| an `ext` field in every message | one rule | two lines in each of about thirty layouts |
| **ignore what follows the last field; signed records have an `ext`** | four calls change, and signed records keep one encoding | an item in a list cannot grow, so a later revision appends a second list. The two envelopes, a contact, a voucher and the tunnel's hello are frozen |

Unsigned messages need no single encoding: a server's reply is authenticated whole, and a gateway's is not believed. A member encodes a home request again before it goes in the ledger, and the ledger's own entries are still read strictly.

## Who may say "too old"

| party | why not |
|---|---|
| a gateway, node, relay or portal | the censor runs some, and could switch their clients off |
| enough members, in their replies | it needs a tally, the client must still be able to seal a request, and a relay never talks to members |
| **the roster** | (chosen) it is already verified, saved and sent to relays, and a gateway cannot hide it, since members' replies name it |

A relay on an unknown carrier is therefore treated as silent, and not as a sign of age. Honest ones are kept from old clients by the council, which sees each home request's `revision`.

A client that has not heard could still offer a voucher. The check for that is in the replicated state, and not in each member's handler, because one member is enough to order a request.

## The council

Members must agree on every byte of state, so they cannot ignore what they do not know. A later revision behaves as the old one until a roster's extension switches it on. An old member refuses to approve such a roster,
and stops if one passes. A second number in the roster would have done the same, with one more setting.

## Tested

`e2e/mixed_linux_test.go` builds a second revision by overlay (`internal/varnia/trial/builds/future.toml`). It has a new field in every message, link, wallet and signed record, and a new kind of frame, stream and carrier.

| network | what runs in it |
|---|---|
| new | old relays and clients; then also old gateways, nodes and portals. A client loses its relay twice, and pays nothing |
| old | new relays and clients; a council of old and new members that needs both; the switch, at which the old member stops; an old client on a new wallet |
| new, with `min_revision` 2 | a running client and relay are told, and carry on. An unaware client's voucher is not spent. The same wallet spends it after the update |

With the council's check of the revision taken out, the last test fails.

Two places would have broken on the first new field. Laying a directory out again dropped the header's extension, which was found by reading. Gateways read a directory strictly, which the test found. The council also told a node's ping from its own by the body's length, so that now has a kind.

## Limits

- The second revision is made from today's source. So the test shows that readers are tolerant, and not that a later change obeys the rules. Only `docs/vectors.json` and `outsider/` hold today's bytes.
- Unknown statuses and check results have unit tests only.
- Keeping old clients off a new carrier is the later revision's job, and seating ignores a wish for carriers that under an eighth of relays have. Past that point old clients pay for homes that they cannot use, so `min_revision` should rise first.
- There is no gentler "please update soon". A client that is too old and whose relay is blocked must get the update another way.
- A relay that is too old to attach at all sees only its portal's reason.
- An old program that saves a newer wallet drops the fields that it does not know.
- The council learns each client's revision, and a gateway can guess it from lengths.
- A client whose gateways have all been replaced still needs a new link.
