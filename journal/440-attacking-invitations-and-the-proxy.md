# Attacking invitations, private relays and the proxy

**Result.** Eight faults, each shown by a test that failed, and mended. Two were grave, and both were in invitations: **one puzzle bought any number of identities**, and one could make the council's members disagree.
So the claim in [425](425-an-invitation-is-redeemed-for-a-new-key.md) that the censor gains nothing was false until f2b757d. Its test drew only ordinary keys, and the censor chooses its own.

| fault | shown | mended |
|---|---|---|
| A zero `Given` meant "no invitation". But anyone can sign for the zero key, a point of order four. Its voucher was then recorded under each friend's key, and never as spent | On the demo, 30 identities from 30 requests and one puzzle. Each counted for its rung as a new voucher | `Given` is a pointer |
| Seating keeps half of a key, so a key and its negative share a record. Handing a voucher from one to the other erased the identity, and left its home counting it | 21 users at a member that kept running, and 20 at one that loaded its snapshot. Seating's counts go into each block's digest. Not run on a live council | The halves are compared, so that is an ordinary redemption |
| A voucher that had been given away could be offered with a complaint, was ordered, and was refused. One puzzle bought a ledger entry each second until it expired | The request is in a member's ledger | Members do not submit it |
| A forged invitation from a later era was never refused, since a member may merely be behind. Its user held a voucher, so solved no puzzle | A client still waited after two minutes, with no warning | The client does not take it, and says so |
| A replica with no room for a private registration failed the whole exchange. So one private relay could stop a shard's repair and catching up, for public relays too (P1) | Two replicas with different private records never passed on a public one | Public records are sent first, and the first private one without room ends the exchange well |
| The broadcast address of a portal's public network passed the exit policy, and Go's UDP sockets may broadcast | In a network namespace, a service on the portal's machine got a client's datagram | It counts as one of the portal's own |
| UDP flows were bounded for each association only. A tun2socks makes one for each DNS query, so they could take all 256 streams, or queue 16 GiB while the tunnel was down | A 129th flow ended no other. The two bounds are arithmetic | 128 in all, and the least recently used gives way |
| The proxy knew a web page's request only by its first nine bytes. A page that is rebound to loopback can choose a longer method | `PROPFIND /` got our own error text | It reads to the end of the method |

Refusing keys of small order would have closed the first, but not the second, which works with any key. Not tried.

## What held

By running: an invitation's second use, and a private link's revocation, in the existing end-to-end tests. `standalone`, under umask 000, keeps its directories 0700 and its keys and flags 0600, listens only on the
seven ports that it names and on its metrics, and logs no key or link to the standard error. Its users cannot reach those metrics through the portal, by address or as `localhost`.

By reading only:

- A gateway or member that sees a home request cannot redirect it, since both keys sign the identity and the reply key. A restore voids vouchers by their era, invited or not.
- The friend's key is saved before it is used, and the inviter's wallet before the link is shown.
- No private request leads to a public region or another owner's. A private relay takes only the grant that it asked for.
- Plain HTTP is parsed and written again by the standard library, so two lengths cannot pass through. No name is resolved locally unless it is listed.
- The status pages need their secret and a loopback `Host`, and escape all text.

## Left as it is

- A UDP association belongs to the first local socket that sends to it. On a phone another app can race for one, without the password. Most programs do not declare their port, so checking it would seldom help.
- A link on the command line shows in the list of processes, to other users of the machine. An invitation or a private link is a secret.
- A client that has not yet heard of a restore calls a newer invitation invalid. It works at a later start.
- An inviter that dies between saving its wallet and printing the link loses that voucher.
- Replicas that hold different private records, with no room for more, keep exchanging summaries until the epoch ends. A private relay's new address may then not be repaired.
- The status pages' server answers a request of over a megabyte with 431, before any check. So a site could tell its random port from a closed one.
- The standard output of `standalone` has both links, and under systemd that goes to the system's log.

**Not tried:** any of this under load or in Varnia's runs; a restore, or a crash in the middle of an invitation, on real processes; filling a portal with private relays; a private relay on `web`; the pages or the proxy
in a browser; the dormant client beyond reading it.
