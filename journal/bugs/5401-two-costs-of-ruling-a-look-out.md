# 5401: An app without UDP got no home, and a censor gains on a rare look

**Found by** a model that tried to break the fix of [5092](5092-sold-tls-again.md), which caused both.

**How it showed.** A network had one relay on `tls` and nine behind NAT, and four people had left the first. An app that cannot send UDP was then refused for good, though that relay worked for it.

**Cause.** A voucher waits sooner than buy a relay that several have left. That was meant for when a better one could yet be given, and ruling a look out made it hold always.

**Fix.** It holds only then again. What is ruled out is still never sold.

**Test.** `TestWhoeverRulesOutUDPIsGivenARelayThatOthersLeftIfThereIsNoOther`.

## A wrong argument

We had said that a voucher of effort n, asking for one relay in n, shows no more than n cheap ones. But cheap ones share homes and soon use up their lane's credit, while each costly rung has credit of its own. The tester's probe of seating had 8,192 relays and 5,000 puzzles' work, with each voucher a move:

| the rare look's relays | seen with costly vouchers | with cheap ones |
|---|---|---|
| 512 | 45 | 16 |
| 128 | 38 | 6 |
| 32 | 8 | 0 |

The rule was kept, as a cost of the fix. The rungs' credit bounds how many relays are shown, as before, and the censor now chooses their look. Without the rule nobody can ask for such a look, and people who need it pay for useless relays. No long run was modelled, and a patient censor may come to know most of a rare look.
