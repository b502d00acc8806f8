# The UDP carrier is QUIC, with a BBR of our own

**Problem.** Plain quic-go falls to 1.5 Mbit/s at 1% loss, and has no way to change its congestion control. The carrier must stay within a fifth of TCP,
and share a real bottleneck.

**Speed,** by `cd bench && go run ./border throughput`: Mbit/s over 20 s at 150 ms, through 50 Mbit/s with a queue of 150 ms. Median of five, and the worst
where it is far lower. The load average was 40 to 360 on 32 cores. The rivals are not sealed or padded; ours are.

| | no loss | 1% each way | 5% | 3%, and a round trip that wanders to 250 ms |
|---|---|---|---|---|
| the kernel's TCP, BBR | 44.6 | 43.3 | 39.0 (20.9) | 35.7 |
| the kernel's TCP, CUBIC | 46.4 | 1.2 | 0.5 | 0.6 |
| quic-go as it is | 46.5 | 1.5 | 0.6 | 0.6 |
| KCP with its congestion control | 0.6 | 0.4 | 0.2 | 0.2 |
| KCP without | 35.7 | 28.0 | 20.0 | 17.8 |
| Hysteria 2, with its BBR | 45.1 | 44.6 | 42.7 | 42.8 |
| **`udp`** (three sets of five) | 42.8 to 42.9 | 39.8 to 41.6 | 38.1 to 39.0 (20.3) | 35.9 to 37.5 (22.7) |
| `udp`, giving way to a standing queue (four sets) | 40.0 to 42.9 | 37.8 to 39.1 | 33.1 to 37.4 | **14.2 to 28.8 (3.2)** |
| `tcp` | 44.1 | 42.6 | 38.9 | 34.8 |
| `web`, nginx and Caddy | 44.0, 43.8 | 42.7, 42.3 | 37.9, 38.2 | 34.2, 34.5 (22.5) |

The stream carriers are as good as the relay's kernel. Debian's default is CUBIC, with which they too would fall to about 1 Mbit/s.

**Sharing,** by `go run ./border fairness`: the percentage of 10 Mbit/s at 150 ms taken from one other download, over 40 s. Median of three; each cell has queues of 30,
150 and 600 ms.

| | from CUBIC | from the kernel's BBR | packets dropped, at worst |
|---|---|---|---|
| the kernel's BBR, two sets | 90, 59 to 76, 30 to 35 | 48 to 50, 47 to 51, 50 | 9% |
| quic-go as it is | 44, 44, 25 | 13, 19, 70 | 3% |
| KCP without congestion control | 88, 95, 98 | 18, 18, 96 | **81%** |
| Hysteria 2 | 94, 62, 13 | 59, 43, 42 | 14% |
| **`udp`** | 95, 82, 46 | 67, 44, 56 | 11% |
| `udp`, giving way, two sets | 94, 55, 45 to 47 | 40 to 54, 24 to 35, 60 | 8% |

So `udp` is a little harder on CUBIC than Linux's BBR is, and like it takes nearly all of a short queue. That is not fair, and nothing that we tried which survives 1% loss is.

**Choice.** Hysteria's fork of quic-go, which lets a connection be given a controller, and 390 lines of BBR. Hysteria's own BBR is quicker, but is 2,500 lines in an
internal package, and to use Hysteria whole would add its HTTP/3 handshake. We use the fork at an untagged commit, and it must be watched for quic-go's security
fixes. All three carriers add 1.9 MB to a stripped client. A transport of our own was not tried.

**The loser** is the commit "bbr: give way when a standing queue overflows". It shares better, but a mobile line's wandering delay looks like a standing queue, and its
random loss like overflow. Those are our users' lines.

**Wrong guesses.**
- Under heavy loss we first let the window fall to the rate times the round trip. Loss then lowered the measured rate, and that the floor, round after round: 20.7 Mbit/s at 5%.
- One run in five on the wandering line gave 0.4 Mbit/s. The library numbers handshake packets apart, but does not tell the controller which are which. A late
  acknowledgement of one was taken for that of a data packet just sent, and so for a path of a millisecond. Both now have a test.

**Cost,** by `go run ./border cost`, for both ends together: `udp` takes 5 ms of processor for a handshake and 153 KiB for an idle stream, and carries 116 to 156 Mbit/s a core.
`tcp` takes 2 ms and 52 KiB, and carries 2,300. So an ingress should use `tcp`.

**Later.** [192](192-three-doubts-about-udp.md) has a smaller window, and more on the fork. The benchmark of speed is now called `rivals`.
