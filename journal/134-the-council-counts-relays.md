# The council counts relays, and a relay must carry bytes

**Problem.** A portal's limit for a prefix counted only attached trunks and spared private addresses. A listener that answered 503,
or only finished a handshake, passed its probes. The desk also told any stranger whether a /24 was full. The strategy `fake_relays`
(e3a0591) shows it: `promises/fake-relays.toml` has 240 fakes at ten addresses beside 120 honest relays.

| live, one run each | fakes ever enrolled | given users | crowd connected | its p99 | newcomers' p99 | re-hops |
|---|---|---|---|---|---|---|
| carry nothing, 9e95291 | 240 | 31 | 66% | never | never | 1,009 |
| carry nothing, this change | 40 | 0 | 100% | 1.5 s | 1.9 s | 0 |
| carry probes only, 9e95291 | 240 | 27 | 100% | 16.4 s | 13.9 s | 556 |
| carry probes only, a draft of this change | 20 | 7 | 100% | 8.3 s | 5.6 s | 245 |

Ten addresses then had 20 places at two portals, so the 40 held them in turn. The draft came before the portal's new rule for verdicts.

**Choice** (4d65a71).
- Seating takes one relay at an address, 8 in a /24 and 64 in a /16, by three tags. A gone relay keeps its place for one probation.
  Freeing it at once would let keys cycle through the table of relays, and a week would lock out a volunteer who lost a key.
- The desk knows no limit but the portal's size, so it has nothing to tell. Only someone who has solved a puzzle and passed a probe at
  an address learns that it is crowded, and not by which limit. Relays that are turned away give up their trunks to newcomers.
- A probe echoes 1 KiB, and "full" passes only for a relay that has users. A relay that has no trunk but answers is probed too.
- The reserve is drawn by network and then by relay.

**What failed.** The echo first shared the dial's 10 s, and `TestSlowRelayIsNotGoneAndDoesNotThrash` lost its relay. A probe now has
12 s, for one round trip more. The limit for a /16 was first 32, which would have turned away some of the second client's 70 honest relays.

**The fake that carries probes.** No probe can catch it: clients come from Varnia and probes do not. A larger echo would only cost
volunteers. Replacing for free a relay that no client has used would reward the censor for blocking quickly, so that was not tried.
It is held only by its addresses: see [135](135-tags-under-one-portals-key.md).
