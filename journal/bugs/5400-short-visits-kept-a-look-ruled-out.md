# 5400: Short visits kept a look ruled out for ever

**Found by** a model that tried to break the fix of [5092](5092-sold-tls-again.md), on real processes. That fix caused it.

**How it showed.** On a network of one look, a border blocked a relay or two in a way that looked like the loss of that look. Someone whose visits were under 5 minutes long, and over 5 minutes apart, never got a relay.

**Cause.** A client rules a look out until its doubt ends, and doubt begins again after 5 minutes away. Our test had restarted the app with no gap.

**Fix.** As doubt begins again, the client notes whether the same relay had been failing, and has not served since. It then rules nothing out for that, since the fault is over 5 minutes old. The wallet is unchanged: a restart that forgets the note either adds to the doubt, or follows another gap.

**Cost.** A line that lacks UDP on two such visits, with no service between, pays on the second.

**Test.** `TestWhoeverHearsNoSTUNIsNotTrappedThoughTheirVisitsAreShort`.
