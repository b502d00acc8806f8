# Padding through a front

**Problem.** A client's hello to a gateway was uTLS's Chrome 133, which Debian's Chromium no longer sends. Its requests and their answers had the same few sizes for everyone, and it closed with TLS's alert,
after exactly 30 s.

**Choice.** Package `browser` has the hello for both the front and the carrier `web`, and closes as Chromium does. A connection idles for 25 to 45 s. The head and the body of each post and reply grow by 1 to 384 bytes:
about 770 for an exchange, or 41 ms at 150 kbit/s (calculated). A window of 16 bytes then holds 4% of connections. Half of that padding would make it 8%.

**The lengths are drawn for each connection.**

| drawn for each | what is wrong with it |
|---|---|
| post | a long connection shows every length, as a relay's did in [153](153-shapes-and-the-rules-that-find-them.md) |
| client, from a lasting secret | four lengths are 34 bits that name the client to every watcher and gateway, on every network that it uses |

Neither was built. TLS's and HTTP/2's own padding end at the front, so the gateway could not pad its replies by them.

**Wrong guess.** The lengths first travelled in a header (8275230), which broke every client behind our own nginx configuration: that drops all headers, on purpose. They are now at the head of the body.

**Limits.** The front sees Go's HTTP/2, not Chromium's. We never resume a session. A gateway with no front still has a certificate and a server of its own. Busy answers are not padded. The number of posts, and the
pauses between them, are not hidden. [193](193-the-carriers-on-real-processes.md) has what the learner finds.
