# 941. Leaks under default settings

| fault | its kind | what was chosen, and what was not |
|---|---|---|
| A config line over 64 KiB dropped the rest, so a client ignored its `proxy` | A parser that goes on after what it cannot read | The file is read whole, and every line must be understood. A larger buffer would have left lone carriage returns, quotes and missing values. The library then did nothing else, and is gone |
| Errors repeated mistyped links and passwords | Echoing input | The parser repeats only plain words, and gives a line's number. Every error and log line also passes a filter for links and logins. The filter alone misses a link that a space has split; the parser alone misses the errors of `os` and `netip`. A password of lower-case letters, typed by itself as an argument, still looks like a word |
| The guide's Chromium showed pages the real address | A command that no test ran | The test reads the command from the guide, and has a STUN server of its own. An open Chromium ignores flags, so the command also has its own profile |
| A share multiplied a chosen point in variable time | | circl does it in constant time, with the same bytes for 50 keys. No timing was measured here |
| A newcomer took any certificate that had expired since 2026 began | A constant that nobody moves | The floor is the later of the commit's date and the link's. A roster's date would keep links stable, but may be years old. Links with only pinned gateways carry none |
