# 941. Leaks under default settings

| fault | its kind | what was chosen, and what was not |
|---|---|---|
| A config line over 64 KiB dropped the rest, so a client ignored its `proxy` | A parser that goes on after what it cannot read | The file is read whole, and every line must be understood. A larger buffer would have left lone carriage returns, quotes and missing values. The library then did nothing else, and is gone |
| Errors repeated mistyped links and passwords | Echoing input | The parser repeats only plain words, and gives a line's number. Every error and log line also passes a filter for links and logins. The filter alone misses a link that a space has split; the parser alone misses the errors of `os` and `netip`. A password of lower-case letters, typed by itself as an argument, still looks like a word |
| The guide's Chromium showed pages the real address | A command that no test ran | The test reads the command from the guide, and has a STUN server of its own. An open Chromium ignores flags, so the command also has its own profile |
| A share multiplied a chosen point in variable time | | circl does it in constant time, with the same bytes for 50 keys. No timing was measured here |
| A newcomer took any certificate that had expired since 2026 began | A constant that nobody moves | The floor is the later of the commit's date and the link's. A roster's date would keep links stable, but may be years old. Links with only pinned gateways carry none |
| 300 closed connections took every program offline | Abandoned work holds a shared limit | A stream whose client has finished gives way when its place is needed. A shorter timer would cut programs that half-close and wait, and cancelling dials alone leaves sites that never close |
| The HTTP proxy split bodies at each "HTTP/1." | A rule for heads, applied to all bytes | It now knows how much of what follows is a body or a tunnel |
| A site's 401 became a 502 | The library answers for the site | Only the site says 100. `ExpectContinueTimeout` would either delay sites that ignore the field, or fail on slow lines. Answers that are not valid HTTP, such as `ICY 200 OK`, still become a 502 |
