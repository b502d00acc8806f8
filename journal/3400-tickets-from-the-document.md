# 3400: Tickets, from the document alone

## The problem

Revision 4 added arming, tickets, short moves and held questions. In a wave nearly every request is one of these. `outsider`, the second
client, had none of them, so nothing showed that [the document](../docs/protocol.md) was enough to write them, and only the shipped client had ever sent one.

## The method

The client and its two scenarios were written from docs/protocol.md, docs/vectors.json and `outsider/` itself, and passed against the real
programs, before any of the shipped Go code was opened. Where the document was silent, a probe against the running servers gave the answer.

The code was read afterwards, to add four vectors. Two figures in the document come from that reading, and not from a probe: the 512 bytes of a
payload, and the minute after a false signature. The client did not change, and it matched the new vectors as it stood.

## What the document had right

Every layout and every label. The first run's armings, tickets, questions and moves were all accepted.

## What it had wrong or left out

| | how it was found | now |
|---|---|---|
| "The body ends with `gift`" in a home request | the vector's signature also covers `claim` | it ends with `claim` |
| `ext` is written empty "except in a move" | a move has no `ext` | the exception is gone |
| A false signature makes a member drop that spare's short moves | the one failure of the first run: a true move after forged ones was told "busy" by all four, 30 s later | stated |
| Whether a ticket means that the ledger has the arming | no ticket is given while a threshold is down, and a move may follow one at once | stated |
| Whose home a question under a ticket is about, since a `Query` has no identity | guessed `from`, rightly | stated |
| Whether a ticket for one spare can move another | it is refused | stated |
| What a member says to a ticket that it cannot open | nothing, and the gateway says "unreachable" | stated |
| How near a question's time must be | 110 s either way is answered, and 130 s gets WrongEpoch | two minutes |
| What a move gives when it is sent again after its 30 s | WrongEpoch if it was never made, and the same home if it was | stated |
| What a replaced arming gets | Refused, and so does a move under it | stated |
| `reply box key` and "from's sig" were not in the page's notation; "bare" and "none for a vacancy" had no type; the three numbers of a padded answer | guessed, rightly | stated |
| No vector for any of these | | `arming`, `ticket_request`, `short_move` and `held_query` |

The "busy" looked like a way to keep someone from moving, since a client does not go the usual way when members are busy. Eight probes showed that it is
not. One false signature is enough, but only under the victim's own ticket for that member. Eight under a stranger's ticket, in the victim's name, delayed nothing.
A member can therefore only shut its own door. The scenario now tries each forgery on a victim of its own, and requires a short move to follow a stranger's.

## What the scenarios show

One run of each, on two cores:

| | `tickets` | `short` |
|---|---|---|
| members | 4, all restarted, one with no data | 7, two out at a time |
| members' OK answers to questions under tickets | 152 | 2,004 |
| and to short moves | 79 | 1,271 |
| offered vouchers that were spent without cause | 0 of 15 | 0 of 184 |

In `tickets` a gateway replays a move at once and after it has expired, holds one back until it expires, and holds one until the relay has a successor.
The first two give the home that was bought, and leave the next spare of the chain unspent. The others spend nothing.

## Not covered

A request and a reply under a ticket have no vector, since both are random. The client does not drop a ticket after 15 minutes, or wait as a wave's hints say:
those are rules for the client alone, and no server can tell.
