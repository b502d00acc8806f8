# 4108: A self-update behind NAT pauses downloads for longer (open), and three other leads

**Found by** a model that tested as a volunteer. The other three were admitted in the journal.

## 4108

**How it showed.** At a round trip of 150 ms, a download through a relay behind NAT stood still for 6.2 s while that restarted, against 0.7 s at an open port.

**Cause.** The guess was that the client's call reaches the portal while the relay is away, and that the portal should hold it. A log of each call showed otherwise. The relay was back within 0.1 s, and had every call.
It refused them all, since that test's client had a private address. The second dial then waited its 3 s for a hole before it tried without. With a public address the pause was 2.8 to 3.4 s.
What is left is the client's: its first dial began 20 ms before the relay did, and the second follows 2.6 s later. A relay must ignore a flight from before its start, since it could be a replay.

**Not fixed.** Dialling again sooner changes the rounds from which a client decides to pay, and costs a call for each of a wave's people. The guide now gives the true figure.

## The others

| bug | what was found |
|---|---|
| 4378 | By reading: no roster lists a private relay, and the censor can run a real one. So no check tells a forged link's relay from a friend's before it is dialled, and a warning would have to come with every such link. The threat model now says so |
| 4379 | A settings file for WireGuard cannot say "only on this wifi", so the phone that leaves needs an app of ours. The stranger's network that has the home's addresses is bug 4302 |
| 4358 | There was still no Windows, macOS or ARM machine to run [1424](1424-uploads-left-to-the-kernel.md) on |
