# 5564: witnesses counted STUN servers otherwise than clients

**Found** by a model that tested the fix of [1414](1414-two-lying-stun-servers.md) on real processes. With three servers on IPv4 and three on IPv6, one on IPv4 went down. People who restarted the app paid after 5 minutes, and a sound relay was marked blocked. So they did with four entries, of which two were names of one host. With three such entries nobody could dial at all.

**Cause.** Members and portals counted answers by the list's entries, of either family. Clients count different addresses of the relay's family. So the witnesses heard STUN, and doubt ran.

**Fix.** Both use one count. A witness needs a quorum in each family that is listed, unless it has no route for IPv4, or no answer at all over IPv6. Entries that lead to one address count as one, so a roster of two hosts keeps the rule for two. A liar gains nothing by pointing its name at another's address, since it then has no say.

**Cost.** A shortage in one family counts as an outage for both, so people whose line loses UDP meanwhile wait. A witness with no answer over IPv6 takes its full half second. If every server on IPv6 is down, that still goes unseen, as before.

**Test.** `TestAWitnessHearsSTUNOnlyIfAClientWould`.
