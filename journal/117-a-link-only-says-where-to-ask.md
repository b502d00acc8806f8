# A link only says where to ask

**Problem.** A link's gateways were added to every roster's, for good. Anyone could write a link with the true network's
name and a gateway of their own. In `TestAForgedLinkGetsOneQuestionFromANewcomer` the old client sent such a gateway all 6 of
its posts, and told the user nothing. So it saw the user's address, and which replicas they asked, at every later start with that link. A gateway that the council
had removed was kept in the same way.

**Options.**

| | |
|---|---|
| Sign the link | It would refuse a forgery before any contact, which nothing else can. But a newcomer has only the hash of roster 0 to check by. Seven members' keys and five signatures are 544 bytes, where the link in `vectors.json` has 110, and each change of council adds as much. Not built. |
| Put the roster's version in the link | A forger writes a higher one. |
| Drop whatever the roster does not list | A client whose gateways are all blocked could not use a fresh link, and a gateway could hide the roster that removed it. |
| **Ask an unlisted gateway for rosters, as a last resort** | Chosen. |

**Choice.** A genuine gateway can always show the roster that lists it, and a forged one never can. So an unlisted one is asked
that and nothing else: by a newcomer, who has nobody else, and by other clients only when the listed gateways have been of no
use for 8 s, or hold back a roster. Members put their roster's version in replies that a gateway cannot alter, which is how a client
knows of that. The user is told if the link names a gateway that no roster lists, or one that has been removed.

| the forger is sent | before | after |
|---|---|---|
| by a newcomer | 6 posts, 3 of them batches | 1 post, for the rosters |
| by a client with a gateway that works | not counted | nothing |

**What is left.** A forged link still learns the address of each newcomer once, and of anyone whose listed gateways the censor
blocks. A fresh link now takes about 10 s to get a blocked client back in, where it was tried at once. A link to a network that is all the
censor's own is in order in every way. Only its name gives it away, so `connect` prints that.

The checksum is 4 bytes, or 5 or 6 letters. The test tries six slips at each letter of a link.
