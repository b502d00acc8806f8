# 2872: A wave at the gateways' and lifelines' doors

**Problem.** In [the whole country](2960-the-whole-country-in-real-time.md) 71% had traffic within 8 s. Twelve lifelines were full for 10 s, at the four cores that each really had, and a person made 1.5 calls and was refused 1.5 times.

**The limit.** A call costs a lifeline about 2.7 ms before its first byte. So 10,000 people on four cores take 6.7 s, after the 1.7 s of an idle lifeline. No change below alters that: **twelve cannot meet 8 s,** and the guide asks for thirty.
Five times the country then needs 150, so a roster may now list 192, within the bytes that 48 with the longest names took.

## Each change

| change | what it gained |
|---|---|
| **The accounts' recent steps are appended.** Each write had all of the last 30 s, every 25 ms, and copied them under the lock that every request takes | It was 5.3% of the whole's lifelines, at 10,000 people each. With 1,500 the bench shows little: 2.64, 3.13, 3.08 ms before, and 2.67, 3.05, 2.79 after. It was not run at 10,000 |
| **A second lifeline is called after 3.5 s, and not 1.5.** A busy door keeps a connection for 2 s, so everyone who was queued called twice | See below |
| A person who is cut off waits 2 s more for the first gateway's handshake | **Nothing, and reverted.** Its handshakes took 0.32 and 0.36 s before, and 0.35 and 0.41 after. The commit is "Wait for a busy gateway or lifeline before dialling another" |

The last two ran together: 239 people, three lifelines of 0.035 cores, and four gateways of 0.03, two runs each in turn.

| | refusals for each person | calls | lifelines' handshakes | any path, p99 |
|---|---|---|---|---|
| before | 0.74, 0.47 | 1.21, 1.14 | 0.23, 0.19 s | 8.9, 7.3 s |
| after | 0.07, 0 | 1.14, 1.07 | 0.15, 0.15 s | 8.5, 6.5 s |

**It costs** whoever chooses a silent lifeline 2 s more. [2321](2321-a-cdns-other-limits.md) chose 1.5 s when the first was dialled almost 3 s later than now.

*The wrong guess* was that gateways' three connections a person came from hedged handshakes. That hedge is already put off while the lifeline's bytes arrive, and the counter counts only connections that carried a request.

## Not done

| option | why not |
|---|---|
| No ML-KEM at the lifeline's door | 4.4% of its time, and nothing behind a CDN, for a weaker handshake |
| Check three of a pass's five signatures | 2%, for a smaller margin against hostile members |
| Less memory | A person holds 35 KB of heap and 13 of stacks, and no item is over a fifth of that |
| 2429: end a gateway's oldest held questions, as a lifeline does its pulls | Every wave reaches a plateau that looks like a limit. A pull that ends early costs one request. A question that does is a failure, and brings a second gateway and a lookup. It needs an answer of its own: "no news; ask again" |
| 2431: doubt every `Retry-After` | A refusal for want of a connection and a real ban look alike until one disobeys. The lifeline could say in its answers that it has met a ceiling, but a refused call has had none |

A gateway's goodput at ten times its peak, and 10,000 people through one, were not worked on.

## Our own HTTP/2 server stays

The rival is package http's server, in five lines, behind the same door. `bench lifeline -cores 1 -n 900 -stay 4s`, in turn:

| ms for each person; MiB | package http | ours |
|---|---|---|
| each shakes hands | 4.11, 3.61, 4.09; 184 to 200 | 2.77, 2.92, 2.26; 134 to 151 |
| behind a CDN that speaks HTTP/2 | 2.98, 3.14, 3.21; 118 to 124 | 2.44, 2.39, 2.54; 105 to 106 |

So package http would cost half as much again, or a quarter more behind a CDN, in the role that sets the stall.

A second reading, by a model that did not write it, followed each stream's ends, the locks, both windows, resets from either side, GOAWAY and the deadlines. It found no fault.
h2spec passes 133 of its 145 cases, and 139 with package http. All twelve are leniency: frames on closed streams are ignored, as are priorities, HTTP/1's headers, a missing scheme and a wrong `content-length`.
That is safe only because the door passes no request on, and takes a body's length from its frames. Any of them tells this server from Go's, as [was known](bugs/2780-trying-to-break-the-servers.md).
