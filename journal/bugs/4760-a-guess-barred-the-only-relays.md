# 4760: A guess barred the only relays that there were (also 4761 and 4764)

**Found by** a model that recorded clients' requests on networks whose relays are all behind NAT.

**How it showed.** People were told for minutes, and by the code for 28 days, that there was no relay for them, while sound ones were in reserve. Each had asked for an open port: after two blocked relays behind NAT in a row (4760), after 2 s without STUN (4761), or after one stall that looked like a freeze (4764).

**Cause.** The council never waives that wish, and only a working relay or time cleared the guess behind it.

**Fix.** When the council has no home, a survey that was not steady is made again at the next try. Once it has had none for 30 s, the client drops the two guesses, and goes by STUN alone. It does not drop them at once, since a wave's first refusals pass, and a line that has really lost UDP would be sold it again.

**Cost.** On a line that blocks holes and passes STUN, with no open port to be had, the person now pays for further useless relays, at the usual growing intervals. Before, they waited with none. No client can tell that line from a run of blocked addresses.

**Test.** `TestNoGuessBarsAPersonFromTheOnlyRelaysThatThereAre`. Its first case passed without the fix, which is how [4842](4842-a-stalled-connection-cleared-a-lost-look.md) was found.
