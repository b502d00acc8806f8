# Three doubts about the carrier `udp`

## Its fuzz test failed once

We ran `FuzzDatagram` 400 times for 150 ms, and 4 failed, each with "context deadline exceeded" and no input. That is a race in Go's fuzzer as `-fuzztime` ends (go.dev/issue/75804): it sees its own deadline
before a child context does. The first failure's message was not kept, so this is the likeliest cause and not a proven one. Without `-fuzz`, as in CI, that code does not run. Give a count: `-fuzztime 1000000x`.

## It is unfair to CUBIC

By `go run ./border fairness` and `rivals`, as in [152](152-quic-with-bbr.md), at load averages of 160 to 200. Medians of three, and of five.

| window, in products of rate and round trip | % taken from CUBIC: queues of 30, 150, 600 ms | from the kernel's BBR | Mbit/s: no loss, 1%, 5%, wandering |
|---|---|---|---|
| the kernel's BBR | 92, 76, 26 | 51, 58, 50 | |
| 2, as before | 92, 70, 49 | 69, 40, 60 | 42.4, 40.0, 36.7, 35.6 |
| 1.5 | 92, 58, 42 | 67, 41, 45 | 41.2, 38.9, 35.1, 33.3 |
| 2, and four packets while it measures the round trip | 90, 63, 44 | 59, 50, 64 | 41.7, 39.9, 37.4, 35.3 |
| **1.7, and four packets** | 90, 59, 47 | 71, 44, 54 | 42.6, 40.4, 36.8, 36.0 |

The last costs no speed. It is a bound, and not a cure: in short and middling queues `udp` takes no more from CUBIC than Linux's BBR does, and in long ones under half. **It still takes nine tenths of a short queue.** CUBIC falls to
1.2 Mbit/s at 1% loss, so whatever keeps its speed there outlasts it wherever loss is the only sign. A volunteer whose own line suffers should set `--max-rate`.

## It uses a fork of quic-go

quic-go v0.67.0 offers NewReno and Prague, which answers loss as NewReno does, and no way to add another. The fork has no versions to choose from. A copy of quic-go with only the hook added would be ours to keep up,
and was not tried. So the fork stays, and [carriers.md](../docs/carriers.md#8-auditing-udp) says what an auditor should know.

**Cost,** over loopback, for both ends together: an idle listener has 8 KiB, and an idle stream 150 KiB and 11 goroutines. A handshake takes 4.3 ms of processor, against 1.9 for `tcp`; a third of that is collecting garbage,
and a sixth TLS. Our own code holds a quarter of a stream's heap, and the rest is the library's. So 7,500 tunnels need about 1.1 GiB and 32 s of processor.
