# Messages to operators that were not true

**Result.** Each now says what is so, and has a test.

| it said | cause | now |
|---|---|---|
| "check that the council is reachable", while it waited for nodes | one message for any missing directory | The server remembers whether most of the council answered, and whether any directory was offered |
| the old roster from `fetch`, 12 s after an approval | gateways asked the council every 30 s | They ask for rosters every 2 s: one small request to each member |
| the old descriptor, after the steps for a leaked key | `keygen` silently kept the key | It says so, and the guide says to move the directory away. It still never replaces a key |
| "ignoring amendment.json" | a second reader of that file | Already removed, in 981396b |
| only "P1" to "P8", in `report.html` | | A sentence for each |

`fetch` could instead have asked the members directly (not tried). But clients learn of amendments from gateways too, and a restore relies on the gateways' copy.
