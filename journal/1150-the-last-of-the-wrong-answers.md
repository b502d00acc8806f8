# 1150: The last of the reviews' bugs

Five bugs were open, and several faults had only been suspected. Each is judged here on the terms of [951](951-which-limits-hold.md).

## 210 is narrowed

A connected client kept a guard that it could reach neither through the tunnel nor directly. So a portal and one hostile guard could hide all the rest, if the other guard was down or blocked.
Such a guard now gives its place to the next gateway. `TestAPortalCannotHideTheOtherGateways` passes, and only that one more gateway learns the address.

A censor that blocks guards which also fail to answer portals can so move a client on to others. It could already do that to any client without a tunnel.

Two hostile guards that answer still hide the rest. Going directly when most gateways are out of the tunnel's reach would end that. It was rejected: overloaded gateways look the same, and every connected client would then show its address to all.

## The rest of 175 is a limit

The proxy found its own process's connections in a list that iOS lacks. It now tries each descriptor's number. That is the same code on every Unix, and has run only on Linux.

**Two runs.** Other processes hold every place and open one more, and each has sent a greeting and nothing else. In one run a given connection is the program's, and in the other it is a stranger's.
iOS, and Android from 10, do not tell an app whose a loopback connection is. With any bound on places one of them is closed or kept out, and in some run that is the program's.

[956](956-which-new-limits-hold.md) objected that a secret address in 127/8 could part the runs. iOS has only 127.0.0.1. On Android the secret does not keep: an app learns the port from the failure of a `bind` to all addresses, and then the address from at most 16 million more.
Those send nothing, so the proxy cannot notice and move. A socket in the file system is of no use to a program that speaks SOCKS or HTTP over TCP. This is by reasoning, and was not tried on a phone.

Before Android 10 the system lists each socket's user, which would part the runs there. That was not built.

**How far.** `TestAFloodOfStrangersClosesOnlyALoginThatItOvertakes`: 511 connections close no login, 512 close one, a connection that has logged in stays, and the next try works.

## 54, 78 and 293 stay open

| bug | what would fix it | why that was not done |
|---|---|---|
| 293 | Shares by identity | Neither relay nor portal is shown one. A [pass](916-a-pass-is-a-pseudonym.md) would serve, but with one member it would tie an identity to its destinations. It needs a credential that is blind and differs for each relay, which is a new protocol for council, wallet, tunnel and uplink |
| 54 | Answer nobody until the council has confirmed the time | `TestARelayBelievesAPortalsOwnClockOnlyIfItsOwnAgrees` demands service when both clocks are right, which is far likelier. And a censor gets the same one answer by intercepting a flight |
| 54, 78 | Only listeners that can issue a challenge, as `tls` does | A censor that blocks that one carrier would then block every relay |
| 78 | Flights with no date, each saved by the council before it is answered | A new kind of flight, and a write to the ledger that any client can cause |

## What was only suspected

| fault | found | outcome |
|---|---|---|
| A lifeline forgets 30 s | True | [Fixed](1151-accounts-are-saved-ahead.md) |
| A private relay loses its data, off Linux | True | Every Unix now uses Linux's check of the key's time of change. On Windows a copy may keep that time, so that is bug 432 |
| A stalled upload on Windows | True of any connection that shows its end only to a read | Bug 433. `WSAPoll` should show the reset. Wine 8.0 cannot start our programs, and a mistake there would cut uploads, so nothing untested was shipped |
| Replicas restart twice | With gaps of 4 to 21 s, those of 10 to 17 s took 30.6 to 36.7 s if the hold was understated. None was late if it was not | Bug 431. A longer wait only moves it to a third restart. A lookup that never gives up would fix it, but owes its caller a hint |
| Gateways answer pings unevenly | Each of four patterns kept a client past the minute. In 50 worlds each, none did with a lifeline, or for over 7 minutes without | Bug 322 again. Pinging all gateways would fix it, and show them every client whose line loses packets |
| Members forget a revocation | True, both by a flood and by a portal that speaks for the relay | Bug 430. Reserving a place for each relay would fix it, but 4,096 puzzles would then shut out all new private relays |
| An amendment is hidden from a restore | The council signs a rival, and older identities keep their homes. A holder of the lost roster follows a council of one, and ignores the rival of a larger one | Limit 109, now tested by `TestAnAmendmentThatIsHiddenFromARestoreCostsOnlyWhatFollowed` |
