# 2341: A blocked volunteer was told that they help

**How it showed.** In a model's test on real processes, three relays were blocked at the border and their users moved. Half an hour later each said "reserve… waiting is how it helps". Seating draws such a relay last of all, so it would have waited for ever.

**Cause.** Seating has four kinds of reserve, and the portal was told of one.

**Options.**

| option | result |
|---|---|
| The relay guesses, from having served and being idle | Wrong whenever a home merely ends |
| Tell it at the first payment | One hostile user could have any relay's volunteer give up a good address |
| Tell it once each of its homes is retired or has ended after a payment | Chosen. It is the evidence on which the council itself stops using the relay |

**Fix.** The council's status of a relay has one more bit, which the portal passes on. The relay says `blocked`, with "probably", since people also pay to leave a poor line. It says nothing while others still use it ([2460](../2460-trying-to-break-relays-and-exits.md)).

**What a hostile relay learns.** That a quarter of its people have moved. It could already see them go, and see its home end.

**Test.** `TestABlockedVolunteerIsToldSo`.
