# What a scanner and a border see

Measured at 9e95291, on one machine, against servers from Debian. False positives on the real internet are unknown.

**Scanning** (with a scanner written from outside). One TLS handshake recognised 1,000 of 1,000 relays, half of them with a site of their own, and none of
17 nginx, Apache, lighttpd, Caddy and Go servers. Relays in reserve answer too. The certificate is enough. Behind it are Go's HTTP
server, port 8443, two timeouts of 30 s, no h2 and no `Server` header, so more variants of the disguise will not help. Desks and
ingresses accept the ALPN `hopscotch-trunk/1`.

**Watching.** 48 client flows, beside 189 from Chromium and curl:

| rule | ours | others |
|---|---|---|
| the server sends records of 183 and then 1,654 bytes | 48 | 0 |
| the client sends 1,203 and then about 1,066 | 48 | 0 |
| the hello's JA4 (uTLS's Chrome is older than Debian's) | 48 | 0 |

A user's own TLS hello shows as one 587-byte record in 44 of 45 visits. Idle pings are always 56 and 52 bytes. A volunteer's ISP sees
our ALPN in the clear, and then a 29-byte record every 0.6 s.

**Carriers tried,** each with today's inner tunnel, at 150 ms:

| carrier | first byte | Mbit/s | at 1% loss | answers to 751 probes |
|---|---|---|---|---|
| TLS and WebSocket (today; the kernel's BBR) | 611 ms | 34 | 18 | it answers |
| pion's WebRTC, not counting signalling | 1,219 ms | | | |
| STUN, DTLS and SCTP behind the secret | 616 ms | 7.7 | 1.3 | none |
| QUIC, every datagram sealed under the secret | 461 ms | 35 | 1.3 | none |

**Read, not tested** (numbers are threads of net4people/bbs). Every carrier has been blocked somewhere: pion's DTLS in Russia (603),
REALITY in Iran (277), TLS proxies in China (129), fully encrypted streams in China (Wu et al. 2023), UDP in Iran (181, 253). Russia
freezes suspect connections after 16 KB (490). Silent TCP servers are told apart by when they close (Frolov et al. 2020).
Multiplexing hides TLS within TLS better than padding does (Xue et al. 2024). A relay that offers several carriers is as easy to find
as its weakest (Matic et al. 2017).
