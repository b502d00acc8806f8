# 822: Bug 322, a relay and four mute gateways keep a client past the minute (open)

**How it shows.** A hostile relay makes a long silence, and none of the client's first four gateways answers its ping. The deadline begins again, for up to five minutes, though the line works and a move would reach the council (D17).
One hostile gateway is enough if the censor drops all packets to the other three. An honest fifth is not pinged.

**Found by** a second reader of the fix of [bug 301](801-a-second-outage.md), which had listed this as an exception to the promise.

**Cause.** The client takes that silence for an outage of its own line, and until a further gateway answers the two look the same.

**Left to try.** Nothing was built, since each rule that we see does more harm. Pinging every gateway would show them all the client's address whenever its line returned. Pinging others at the next silence comes after the deadline has restarted.
Not restarting it is bug 301, which costs a voucher where this costs time.

**Test.** `TestBugMuteGatewaysKeepAClientPastTheMinute`, expected to fail. `TestBugARelaysLongRestsRestartTheDeadline` holds the wait to seven minutes in all, and to one if any of the four answers.
