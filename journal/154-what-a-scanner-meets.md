# What a scanner meets

**Problem.** A silent TCP server gives itself away by the byte count or the time at which it closes, and by whether it resets (Frolov et al. 2020).

**Choice.** Never close on a stranger, and read all that it sends, as that paper advises. A random timeout for each relay was not tried: it is one more thing to measure, and few
real servers have such a one. Dialers do the same, since the censor can pose as a relay. Go's habits are turned off as well: keep-alives every 15 s, and multipath TCP on listeners.

Strangers must still be bounded. A listener keeps 512 to 2,047, by its secret. It makes room by dropping, of the oldest 64, the one whose /24 has the most, so a flood from a
few networks pushes out its own. A scanner that opens that many connections can see this happen.

**Measured,** by `cd bench && go run ./border scan`, with all of nmap's version probes:

| carrier | nmap says | the same as |
|---|---|---|
| `tcp` | open, service unknown, no bytes | a port that only reads |
| `udp` | open or filtered, no response | a port that a firewall drops |
| `web`, nginx | nginx 1.22.1, with its certificate and headers | that nginx with no relay |
| `web`, Caddy | TLS, service unknown | that Caddy with no relay |

A test also sends both web servers 56 requests, near misses of the secret path among them, and compares the answers byte for byte with those of the same site without a relay.

**Limits.**
- A port that reads for ever is a class of its own. We could not measure how many of the internet's hosts are in it. On a home address with an odd port it may be small.
- A closed UDP port answers with ICMP, and a program cannot send that without privilege. So `udp` looks filtered, and stands out unless the host's other ports do too, as they do behind most
  home routers. Volunteers with servers should drop unwanted UDP.
- Whoever has the secret can forge a UDP flight's source, and have the relay send its handshake there. QUIC holds that to three times what it received, but our padding adds to it. Not measured.
- `web` speaks no WebSocket frames, so it will not pass a CDN that reads them. Caddy logs a client's address when the relay is down, unless it is told not to.

**Later.** [193](193-the-carriers-on-real-processes.md) scans real relays and a portal.
