# 3082: three failures of the rotation

Twenty-three of the rotation's jobs first ran on revision 4's design at 3f07f41a, beside other work. Three failed.

| job | cause | now |
|---|---|---|
| `TestAuditSiblings/unheard-and-apart` | The client was on a sibling after 3 s. The one download that the audit had opened before that waited for the old portal | Known bug 1960 |
| `broken-minority-answers` | The checker missed the planted flaw. A lookup now waits 12 s for the missing replicas, so none lay wholly inside a partition of 20 s, less the checker's margins | The partition lasts 40 s, for the flaw and its control |
| `TestAuditIdleClients` | Two bare TCP packets to a gateway while all clients were dormant. They came from the audit's own idle connection, whose address is among the clients' | The count leaves that address out |

**A wrong guess that found a bug.** The two packets were first taken for a client's. A connection to a gateway idles out after 25 to 45 s, and the client goes dormant after 30 to 60, so one could be closed during sleep. That was so, and `TestADormantClientKeepsNoConnectionToAGateway` failed before its fix. It was not what the audit had seen, which failed again in the same way.
