# What the trials found after the carriers and the one request

**A briefing that waited** (`relays-crash`, P5). A relay was paused. With no heartbeat its portal did not know, so the council made it a
successor, found it gone a second later, and seated another. On waking 24 s later it read the first briefing from its socket, and set about registering in a home
whose new relay was well. The write got no further than its dead trunk, but after a shorter pause it could have. The race was always there, and pinging on demand made it likely.

A relay now ignores the seats in a briefing that is older than its trunk's lag explains, and the portal repeats one that was acknowledged late.
Pinging a relay before each new seat was not built: it costs every refill a round trip, and only narrows the race.
