# 5520: new shared keys when the members change

## The problem

Bug 1413. The council's two BLS keys were only ever dealt again, so whoever once held a threshold of shares held the keys for good. A standalone's disk is such a threshold.
With the main key it derives any home's key from the name in a grant, and opens every registration. With the tag key, and any later copy of the ledger, it finds every IPv4 relay by trying all tags.

## The design

**Drawing.** A pair of keys is *outlived* once the members (IDs and share keys) have changed since the roster under which it was drawn. That follows from the rosters, so it also holds for a network that grew under an earlier release, as soon as it follows the rules of revision 5.
The sitting members then draw a new pair, by the founding ceremony, unchanged: each deals, and the result is dealt again so that all have shares. The old pair is handed over as before, and serves meanwhile. A member that is away delays only this, and `/healthz` names it.

**The stated epoch.** When both are made, the ledger fixes `From` = its epoch + `ahead` + 1: the first epoch with no grant or beacon yet. So no grant, registration or header is ever issued twice, and P1, P3 and P5 see nothing happen.
Grants and beacons from that epoch on use the new main key. Tags use the new tag key at once. The old pair is deleted when the ledger's own epoch has passed `From`: every lease under it has then ended, and every escrow has been renewed.
There are two pairs at most. If the members change again meanwhile, both are handed over, and a third is drawn when the first has gone. A past council's keys thus end 14 epochs (3.5 days) after a change, or 29 at worst.

**Clients.** Home, secret, identity, vouchers, spares, tickets and passes are untouched: none depends on a BLS key. A private link has its relay's own key. The wallet keeps the home's last three keys beside its first. There are two new requests:

| request | answer | when |
|---|---|---|
| `AskCouncilKeys`, which names nobody | the present main key, and the newest | once an epoch, in calm, and only in a network whose members have ever changed |
| `AskHomeKey`: a check-in, and a main key | a `Decision` under that key; nothing goes in the ledger | when that answer, or a certified grant, names a key under which the client has none |

So anyone who is online once in those 3 days has the key before it is needed, even if the council is down on the day. A registration under a key that the client lacks is never "unusable" (which pays), nor "no relay": the client fetches the key, or is refused with a hint.
Someone who was away for weeks dials the relay that they know, and still opens its registrations, by the secret that opened the last. Only for a successor do they need the council, which they ask anyway.

**That secret** followed from the volunteer's seed and the home, so it would have opened the same volunteer's next address in that home, under any key. It now also follows from the address.

**Clients of revision 4** take one key, at each weekly check-in. Between `From` and that, a successor's registration does not open, and they would pay. So once keys have changed, the ledger spends nothing on their moves for "unusable", and members say to update. They keep their relay if it lives, and otherwise have the lifeline.

**Restores.** A whole restore keeps both pairs and `From`; a pair that was still being drawn is drawn again. One that loses blocks may bring back an outlived pair after the lost history had left it. That pair then ends at the earliest `From` that the lost history can have stated (the change's epoch + `ahead` + 1), and no home or grant from there on is given until a new pair is made.
The backup's epoch counts instead if it is later. Drawing takes every member, or an amendment that removes one. Beacons do not wait: in a first form they did, and `TestRestoredCouncilRecalls` failed. Portals keep the grants that they have meanwhile.
Each member's file `council-keys` lists every pair with its roster, and the state keeps the public side of past pairs, so that newcomers note them too. An origin's pair that is not in the file is refused. The one exception is for a file that came back with an old disk: its own newest pair is outlived, the origin's is later, and the origin has proved itself. A first form allowed that for `--unchecked` too, which would have let the origin's maker choose the key.

## What each party can do

| party | before `From` | after |
|---|---|---|
| old disk, or a past threshold | as today | Opens only what was sealed earlier, and so knows the relays of that time until they go. Knows no beacon. Tags only of relays enrolled before the change |
| old disk of a member that still sits | | That is the member's key: one hostile member. If its portal is still listed, that is a stolen portal too. Step 4 of the guide ends both |
| any past member | | Still has the homes' secrets, so can look regions up, as any member can. It cannot open what it finds |
| a hostile third | Can delay the drawing until it is removed, as it can any change of members (1432). Cannot choose or learn the key, nor stop grants | Can say a false newest key: it takes enough members to include an honest one to make a client ask |

## The attack on paper

A second model raised six points.

| point | outcome |
|---|---|
| The old disk also has an old roster's signing keys | Its grants, headers and vouchers count only up to the change's epoch + `ahead` + 1, as before. Portals take grants only from the present members, and the new requests go to the newest roster. Its vouchers last 112 epochs more, and look like people's spares: the threat model now says so |
| An escrow may not have been renewed | A search then opens nothing and gives no verdict, as when a member has restarted. A relay that returns registers again, which renews it. Private relays have none |
| `AskHomeKey` must follow a check-in's rules | It does, by the same code. An identity that has moved gets its old home's key from either, until it is forgotten |
| A newcomer in the last seconds | The answer is under the ledger's epoch. If a registration is under the other key, that is fetched: both are kept for the whole of `From`. The test has one who joins 3 s before |
| A member gone for good after a lossy restore | An amendment passes without the new keys, and `/healthz` says that homes and grants wait for them |
| A wave after `From` | It costs what it did. In the days before, opening a successor takes a client two pairings, since it tries the newest key first |

## What stays open

These are bugs 5524 and 5525. The past council's vouchers are 5523.

- Someone who was offline for all 3 days, whose relay has been replaced, and who returns while the council is down, waits for the council. Whatever they could open without it, the old disk could too.
- Tags under two keys cannot be compared. Once for each change, an address can hold a second relay, and a relay that takes a new key there is not known to be exposed. Limits on prefixes are unaffected.

## Not chosen

| option | why |
|---|---|
| Draw before the amendment passes | Newcomers have no ledger. A forged list of complaints would make one publish its deal |
| Take `From` from the roster, always | One member that is down for 3 days would stop every grant |
| Both parts in every `Decision` | Twice the signing and pairing in a wave |
| Seal to both keys for a while | The old disk opens that |
