# 3021: What a phone costs

All is on three cores of a busy machine, shared by the network, the site and the phone, so the client's processor time is the figure to read. Versions ran in turn.

## The roofline

| for each byte of a download | ns | from |
|---|---|---|
| The tunnel, which the computer's own download also pays | 2.3 | 24% of a profile at 9.4 ns |
| One copy, TCP's checksum, and ChaCha20-Poly1305, at 1,420 bytes | 0.8 | a loop of those alone: 1,100 ns a packet |
| The kernel's sending, in runs | 1.5 | 16% of that profile. On a virtual wire it includes the delivery |
| **together** | **4.6** | |
| measured | 8.8 to 11.2 | **1.9 to 2.4 times that** |

## What each change gains

Seconds of processor for 200 MB, in three runs. Each row leaves out only that change.

| | down | up |
|---|---|---|
| as shipped | 1.75, 1.75, 1.97 | 2.07, 1.54, 1.87 |
| without runs of datagrams in one call (`UDP_SEGMENT`), as on macOS and Windows | 3.41, 3.69, 3.70 | 1.73, 2.34, 2.02 |
| without the stack's making segments of 32 KiB, which the link cuts | 2.26, 2.32, 2.58 | 1.85, 1.85, 1.96 |
| without joining a batch's data, or its acknowledgements, into one segment | 2.06, 2.28, 2.25 | 2.96, 3.02, 2.81 |

Uploads were the worst gap at first, at 15 ns a byte. Joining took them to 9. The stacks also write straight into wireguard-go's buffers, which was not measured apart.

**What lost.** On a slow line each batch is small, and wakes five goroutines. So I let packets gather for a millisecond during a transfer, as a network card does: "Let a household's packets gather for a millisecond during a transfer", reverted.
In two runs, 15 MB at 40 Mbit/s cost 1.23 and 1.27 s, against 0.7 to 1.0 without it, and a 300 MB upload took 8.2 s instead of 4.3. The tunnel's own records already come in bursts.

**Wrong guesses.** I expected collecting to dominate, with 64 KiB for each packet and a client that collects after 2 MB. It is 2% of the profile, and `GOGC=200` gained nothing. Nor is it mainly the waking of threads: on one processor a download costs 8.3 to 8.8 ns.

## Memory

wireguard-go gives each packet 64 KiB, and queues 1,024 batches each way. Its bound is a constant, which is off on Linux. So a gate stops taking packets while 128 are inside. The library does not say which it drops, so after 5 ms with none coming out they are taken for dropped.
With a phone flooding UDP, and each process on one processor, the client's peak was **33 MiB with the gates, and 92 without** (one run each).
It also keeps 128 batches for a device that has no session. Once 256 packets have gone unanswered, each is a batch of its own. That bound is reasoned, not measured.

During such a flood, the median page of the computer took 16 to 18 ms instead of 4, and another phone's 19 to 48 instead of 5. The slowest of 15 took 83.

## Ranges of the table in performance.md

| | computer | phone | processor: computer | phone |
|---|---|---|---|---|
| 1,000 of 1 KB | 2.02 to 2.97 | 3.08 to 3.42 | 0.86 to 1.21 | 1.37 to 1.66 |
| 1,000 of 100 KB | 0.97 to 1.21 | 2.61 to 2.99 | 0.63 to 0.73 | 2.32 to 2.42 |
| 15 MB at 40 Mbit/s | 3.18 to 3.20 | 3.20 | 0.42 to 0.48 | 0.69 to 0.90 |
| 300 MB down | 1.26 to 1.38 | 4.08 to 4.70 | 0.70 to 0.85 | 2.89 to 3.37 |
| 300 MB up | 1.43 to 1.72 | 4.08 to 5.46 | 0.93 to 1.15 | 2.63 to 3.24 |
| 20 MB on wifi; losing 1% | | 1.79 to 1.80; 10.35 to 11.17 | | 0.79 to 0.84; 1.65 to 1.75 |

## What stands in the way

The rest of the profile is flat: wireguard-go's stages beyond their cipher and their sending 20%, with the reading of acknowledgements; gVisor's TCP 8%; and the scheduler 7%. Sealing packets in the stack's own goroutine would remove most of the first and last, but wireguard-go keeps its session keys to itself, so that means a fork or a protocol of our own.

With 1% loss the phone gets 1.8 MB/s, where Reno's formula gives 2.4 at 7 ms. gVisor has no BBR. Real wifi repeats most losses itself, so this may not matter; it needs a real phone.
