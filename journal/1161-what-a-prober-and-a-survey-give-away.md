# 1161: Bugs 440 and 441: what a prober and a survey give away

[1033](1033-probers-surveys-and-one-port.md) knew both from reading the code. Each was given a test. 441 was [fixed later](1891-no-survey-of-fronts.md).

## 440: filling a relay's bounds

One run, by HTTP/2, against Traefik 3.7 and Caddy 2.11. The bytes leave out handshakes.

| probe | bytes | connections ended: by a relay as Traefik; as Caddy | by the real programs |
|---|---|---|---|
| 250 pages on each of 24 connections | 108,792 | 10; 11 | 0 |
| 25 requests that announce a trailer, on one connection | **708** | 1; 1 | 0 |

So 1033's 100 KB was far too high. A trailer is charged at 5 MiB when it is announced.

| option | why it was not built |
|---|---|
| Charge a trailer as its bytes come, and a stream only while it is open | By arithmetic the probe then costs about 16 KB. One indexed field can announce 1,300 names, and Go's server keeps them for each of 250 streams that the prober does not read |
| No bound | Anyone could then use up a volunteer's memory |
| Offer only HTTP/1.1 | Both programs offer HTTP/2, so one handshake would tell |
| A server of our own that keeps almost nothing for a stream | It would have to match two others in every error. The likeness now comes from running the same code |

The first was later tried, in a simple form: a stream's charge was given back when `CloseNotify` said that it had closed. `TestStrangersHoldBoundedMemory` then found 5 MiB still held after strangers who read no answers had gone. It was dropped, since at best it makes a probe of 708 bytes one of some kilobytes.

The last could work, so this is no limit. The bounds on handshakes and on bytes sent could still be found.

## 441: the survey

| option | why it was not built |
|---|---|
| Send TLS to port 8443 | The bytes to port 443 mark the client as surely |
| Try port 443 only once 8443 has passed | It spares only lines that block ports, and doubles the wait on an open one |
| Believe a survey for days | The first one marks the client. A stale "open" wastes a voucher |

A network whose relays all spoke TLS at port 443 would need no survey, so this is no limit either.

**No survey at all** was tried in the model: every client says that its line is strict. That is `claimed-strict.toml` for its 14 days, with one seed, and again with 14% of relays on `tls` and 10% of lines strict.

| relays on `tls` | all say so | known: peak | mean | served, worst | users a relay, p99 |
|---|---|---|---|---|---|
| 67% | no | 11.48% | 6.57% | 86.4% | 172 |
| | yes | 11.48% | 6.59% | 85.5% | 169 |
| 14% | no | 11.48% | 7.5% | 85.7% | 277 |
| | yes | 11.48% | 7.57% | 85.6% | 315 |

So crowding is mild, though most people had yet to move. It was not shipped for a cost that these runs lack. By the rule in `TLSKeepsFailing`, an open line whose border blocks `tls` relays would pay for two more of them before it got another kind. Today its first move avoids them.
That is a choice between wasted vouchers under one border, and users who can be found under another. It deserves a longer run, with both borders.
