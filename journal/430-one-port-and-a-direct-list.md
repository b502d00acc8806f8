# One port for SOCKS and HTTP, and a list that goes direct

**Result.** The proxy tells SOCKS5 from HTTP by a connection's first byte. Plain requests go through the standard library's server and `ReverseProxy`. `--direct` compares names with domains and addresses with
networks, and never resolves a name to decide. curl and Chromium were run through both protocols.

| question | chosen | instead | why |
|---|---|---|---|
| Who parses HTTP? | `net/http` | a loop of our own, or rewriting only a connection's first request | Browsers send requests for different sites on one connection, so the shortcut would send one site's cookies to another. The library has chunking, upgrades and hop-by-hop headers |
| A request for a path, such as `GET /` | close without a byte | 400, or a page of help | Any web page can fetch 127.0.0.1:1080, and can tell an answer from a failure. It can still time the failure, as it could before |
| Does a name in a listed network go direct? | no | resolve here, and compare | Every name would go to the provider's resolver. Resolving at the portal would cost a round trip for each connection, and show the portal the bank |
| If one way fails, try the other? | no | fall back | The censor can make the tunnel fail, and the bank would see the foreign address |
| A built-in list for each country | none | ship one | It would go stale, and each listed site can unmask its visitors |
| A password | in `mobile` only, and always | none | Every app on a phone can reach loopback. One could find the portal's egress through the proxy, and report its user |

The alternatives were not built. Chromium's `Host` and query reach the site unchanged, and no header is added; a test checks that, since `ReverseProxy` drops parts of a query by default.
