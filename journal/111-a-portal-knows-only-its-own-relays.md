# A portal knows only its own relays

**Problem** (read from the code). Members kept every relay's address under the operator's key, so that a sibling could probe a dead
portal's relays. One stolen portal and one member listed them all. A sibling's word could also take any relay over and report it gone.
And probes left from the egress, which any client can learn.

**Choice.** What the council keeps is sealed under one portal's own key. The ticket, which spares a relay a second puzzle, is still
under the operator's, but only the relay holds it. A move needs the relay's signature on the new portal's key. Probes leave from the
ingress, and the call back from the desk, since an applicant can name any address, a node's included.

That leaves nobody to speak for a relay that dies with its portal. The options, of which only the last was built:

| | why not |
|---|---|
| refill its home after a wait | flooding a portal would earn free successors |
| the client re-hops as a newcomer | a settled user loses its lane, and dead relays are still drawn |
| the client says "this was no block" | Sybils would say so, and never put their lane under pressure |
| a member commits the client's check | one hostile member could say the same for them |
| members say in their ticks which portals they do not hear | chosen: it takes a majority, and no client's word |

A silent portal's relays are not drawn and not replaced, and leaving one is no evidence. A client whose relay still proves its key waits
a minute before it pays.

**Measured.** One run each. In `promises/with-the-portal.toml` a portal and a fifth of the relays die together: all 964 asks connected,
with a p99 of 2.2 s, for 63 re-hops and 6 refills, and nothing was retired. The build `probes-from-the-egress` is caught, and its control passes.

**What it costs.** Vouchers, where a sibling used to get a free refill: re-hops rose from 13 to 211 in `mute-site.toml`, and from 0 to 14
in `portals-crash`. A censor that silences a portal keeps its own re-hops from there out of the evidence, and steers draws to other portals.

**Wrong guess.** That preferring other homes would be enough. The next cohort was already seated at the silent portal, and the first
to re-hop landed there. Such homes are now given up if nobody has joined them.

**Left.** A relay now remembers its ingress and its address, so a restart does not visit the desk. It still does to enrol, and when its
portal fails. Telling relays their siblings' ingresses would end the second; it was not built, since one puzzle buys an ingress, whose flow
records list all its relays anyway.
