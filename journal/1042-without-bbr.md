# 1042: A relay without BBR

**Problem.** With CUBIC, `tcp` and `tls` get 1.3 Mbit/s at 1% loss, where BBR gets 41. Most Linux systems have BBR as a module that only root can load, and other systems do not let a program ask for it.

| option | |
|---|---|
| **Load the module with the service** | Chosen. It keeps `tls` for every relay and portal that runs by the systemd unit |
| **Otherwise a new relay tries `udp` first** | Chosen. That carrier has its own BBR. If no portal reaches it in 12 s, the relay goes on to TCP's ports |
| Listen on both, and let clients change to `udp` | Not built. "TLS, and then random UDP to the same address" is a cheap and exact rule for a censor |
| Stripe a download over many TCP connections | Not built. By arithmetic it needs about thirty, which no browser opens |

A relay keeps the door that it enrolled with, even if BBR comes or goes, since a new door is a new relay and would cost its home a successor.

**Cost.** Such relays are lost to lines that block UDP. If most volunteers run Windows or macOS, `tls` would become scarce, and one rule against UDP would stop nearly every relay. So one in three stays on `tls`, slow or not.

**Left.** A relay that was given a port, or is private, stays on TCP. So do uplinks, which seldom lose packets. A user's uploads over TCP depend on the user's own system.
