# 1082: Deny lists, reloaded on SIGHUP

**The problem.** An abuse complaint could be met only by closing a port, with a restart. SIGHUP killed every server.

| option | why not |
|---|---|
| A file of its own for the lists | A second format, and `deny-port` would be in two places |
| Watch the file | A half-saved one would take effect |
| Reload every flag | Most are listeners and pools, which cannot change under load |
| **Parse the flags again on SIGHUP, and take only the lists** | chosen |

The lists are replaced whole. A file with a mistake, or without the required flags, keeps the old ones and makes the portal unhealthy, since a signal has no exit status.
An entry that could match nothing, such as `192.0.2.256` or a URL, is a mistake. Open connections are not judged again.
Names and prefixes are in maps, so a check costs one lookup for each label or bit, however long the lists. That was not timed.

A client, and a relay at a terminal, still end on SIGHUP: whoever closes that window means to stop them.
