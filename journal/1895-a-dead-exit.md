# 1895: A dead exit

An independent model's test of the operator's tools found it. A portal whose name server was silent, or whose egress reached no site, said `ok`. Its user got no page in seven minutes, though a sibling was sound.

**Cause.** Nothing looked at whether the exit worked.

**Fix,** for the name server. After a client's lookup has failed, the portal asks for the root's name servers. Once nothing at all has been answered for half a minute it counts as cut off, and sends its relays to a sibling that is not. After a minute it is unhealthy. A client's own failures prove nothing, since it chooses the names.

**Open** for sites, and for a name server that answers only with failures. Clients choose the sites too, so one alone could have an idle portal emptied. That needs a control which no client runs, such as a sibling's word that it reaches the same site, and that would tell the sibling where a user goes. It was not built.

**Tests.** `TestOnlyASilentNameServerMakesAnExitUnhealthy`. `TestAnExitThatReachesNoSiteIsUnhealthy` is marked.
