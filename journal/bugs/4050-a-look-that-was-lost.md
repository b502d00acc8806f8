# 4050: people were given the look that they had paid to leave (also 4650)

**Found by** a model that checked a record of real clients against the promises (4050), and by the trial `few-leave-many-leave`, in one run of three (4650).

**How it showed.** People who had lost UDP paid for a relay on `tls`. It died, its successor was on `udp`, and all paid again, for a `tcp` relay that had been in the reserve. In the trial, 14 people paid to leave `udp` and were sold `udp`.

**Cause.** A wish was a preference of one move. The home kept none of it. And in a lane with no credit, an open home of the avoided look ranked above one of the wanted look that someone had left, or whose portal was silent.
We took that for 4650's cause, since the failing run's record was not kept, and three more runs of 259a0610 passed.
But with that mended, a starved run sold `udp` to four people again. Their home's first relay, on `tcp`, had died, and its successor was on `udp`. **The client named the look of the last relay that had worked,** and so asked to avoid `tcp`. One more way was found by reading: whoever left a dead relay kept its carrier, even if STUN had just shown that their line passes no UDP.

**Fix,** under the [rules of revision 5](../4880-the-rules-of-revision-5.md).

- A home sums its people's objections to each way. Successors and standbys are chosen among the least avoided first.
- The looks that a mover avoids leave its reach, so its voucher waits. That holds only while some relay of another look could yet be given. In a lane with no credit it gets an open home of the wanted look even if someone has left that. If three people and a quarter have left each, it gets its old look, or keeps its voucher if its line has shown that it lost UDP.
- A client names, and records, the look of the relay that the council says is in service.
- Those who stayed in a retired home until its relay died do not keep its look. The next run of the trial had sold it to one of them, who had lost it unawares.
- A client that leaves a relay over UDP, and hears no STUN, says so.

| tried or weighed | why not |
|---|---|
| A set of avoided carriers, and no weights | Nearly every mover also says that its line may be strict, which avoids `tcp`. In the script's own case `tcp` and `udp` then tie |
| No successor at all on an avoided look | Every mover avoids the look that it left, though mostly only the address was blocked. With no successor all pay; with that one, only those who have lost it |
| A new relay before a standby of the lost look | Built. The property test failed at once: a home was shown a new relay while one that it knew was alive, against P5 |
| Never sell the avoided look (4424) | On a network of one look, or whose others are all blocked, someone whose address is blocked would never move. A client with one relay cannot tell the two cases apart. It was [later built](5092-sold-tls-again.md#the-council-keeps-the-voucher) for lines that show the loss |

**Cost.** 32 bytes for each home. A mover in a lane without credit may now wait, or solve a harder puzzle, where it would have been given its old look. [4880](../4880-the-rules-of-revision-5.md) has the model's figures.

**Tests.** `internal/seating/looks_test.go`, and `TestAMoveAvoidsTheLookOfTheRelayThatItLeaves`.
