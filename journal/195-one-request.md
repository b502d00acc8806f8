# One request brings a successor or a new home

**Problem.** On a clean 150 ms line the slowest 1% waited 2.2 s, and they were simply the people whose relay was blocked (journal 072). Such a
client looked its region up, sent a check, waited for the portal, dialled again, waited out a fixed second, and only then redeemed a voucher.
That is three posts, of which the first told it nothing. The lookups alone were 4.5 ms of the servers' 36 ms an ask.

**Choice.** The check carries the voucher. It is sent the moment that the gateway's handshake ends, and the one answer has the
successor's registration or the new home's. A lookup follows only if the council is late.

The difficulty is that a voucher must be committed after two round trips of silence, where it used to be seven. Four things keep mistakes rare.

1. *Four dials, not one long wait.* When the gateway's SYN is answered and the relay's is not, three more go out at once, and they are overdue by the time that
   the gateway's TLS is done. At 4% loss, four unanswered dials are chance once in 26,000. Only dials made while the line was known to work count.
2. *The relay's own distance.* A front may be 20 ms away and the relay 200. The wallet keeps the difference, and assumes 250 ms of a relay never reached.
3. *Hanging up withdraws the offer.* A member waits for the portal's ping, which crosses the same link as the client's SYN. So on a congested
   volunteer's line the relay's late answer reaches the client, and the client's withdrawal the members, before they act. That fails if someone else's complaint has had the portal ask in the last second.
4. *The state decides, and not a member.* A member that held a signed, unconditional claim could submit it when the relay had only died, and so count
   a departure against the successor. The claim names the relays tried, and the state machine spends it only if there is no other.

For a minute after one of its users has paid to leave a relay, the others do not wait for the portal (80 to 120 ms), and need less evidence of their own.

**Options that were not built.**

| option | why not |
|---|---|
| The first to leave a home must wait a full second, and only followers are quick | First leavers are 0.85% of `flash-crowd`, so with a little bad luck they are its p99: about 1.95 s by arithmetic |
| Order the claim at once, and reveal the home on a second, pipelined message | No quicker than a withdrawal, and needs a redemption that can be undone |
| Members answer without consensus, each remembering the home that it signed | Members at different heights choose different homes, and the voucher is stuck until consensus sorts it out. It would save about 140 ms |
| Homes chosen in advance and revealed later | Their relays idle, and a Sybil reveals its own at once (journal 102) |
| The request in the gateway's first flight | Neither Go's TLS nor uTLS has early data, and a round trip of silence is no evidence |

**Result.** `flash-crowd`'s p99 fell from 2.19 s to 1.26, 1.27 and 1.34 s in three runs, with no voucher spent by mistake. The new carriers account for 0.15 s of that. A smaller crowd had
1.47 s with this change alone. The median, 1.06 s, is a successor reached over `tcp`: three round trips for the gateway, three for the relay, and 160 ms between servers.

**What failed.** At first any departure from a *home* spoke for later complaints, even about its next relay, and runs with two bad gateways counted 20 and 40 mistakes. Some of those were the checker's, which dated a move from a withdrawn offer. With both mended they counted none. Journal 215 has three more
such faults. A client whose round trip was 2.7 s never connected (1 ask in 5,000). Its relay forwarded nothing, and the rule wanted *every* open dial to be overdue,
but on so slow a line the next began before the last was. Dials now count one by one. `TestARelayThatForwardsNothingIsFoundSilentOnAnyLine` holds that.

**What it costs.**
- **A censor that has picked out a flow needs only one forged RST and four dropped SYNs to spend its voucher** (journal 216). Before, it had to drop SYNs for over a second.
- A watcher sees four SYNs to a blocked address within two round trips, where a browser sends one.
- A withdrawal is best effort. A front that does not pass it on leaves only the first two protections.
- Loss on a real radio comes in bursts, so three SYNs sent together are less than three chances. The test country's losses are independent. Not tried on a real line.
- A hostile member can spend the voucher of someone whose relay has died, in the moment before its portal says so.
- If the relay dies within a minute of someone's leaving, the next to complain pays a voucher where a successor would have been free.
- A voucher whose withdrawal came too late stays in the wallet, and gives its home when it is next offered. The test country traces these at the end of a run, and counts them.
