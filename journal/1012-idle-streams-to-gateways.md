# 1012: Idle streams to gateways

**Problem.** A connected client reaches gateways through its tunnel. It kept each such connection for 25 to 45 s after its last request, as it does a direct one. Each holds a socket at a portal and at a gateway.
In [1010](1010-the-whole-country.md)'s warm-up that probably filled one portal.

| option | verdict |
|---|---|
| hang up after each request | No. A lookup is several requests, and each would pay for a handshake |
| let a full portal close idle streams to gateways | Not built. It would need to tell idle from waiting |
| **keep it for 6 to 9 s** | Kept. That outlasts the 5 s between questions through a lifeline |

By calculation a stream is now idle for 7.5 s on average, and not 35. A test on a fake clock holds both bounds. The sockets of a real portal were not counted again.

**The price** is one more handshake for requests that are 9 to 45 s apart, such as those before and after a quick puzzle. Direct connections, which the censor sees, are unchanged.
