# Re-hoppers are mixed, in small homes if they are followed

**Problem.** Mixing re-hoppers sheds Sybils. Keeping an old home together should contain a censor that follows people at the border.

**Options.** Known peak / mean, and served on day 30. One seed, with turnover: `varnia sweep --seeds 1 --turnover 0.01` on
`reach/2-ride.toml`, `attacks/follow.toml` and `attacks/follow-one.toml`.

| re-hoppers | `ride` | `follow`, 5,000 identities | `follow`, one identity |
|---|---|---|---|
| mixed (23c5a30) | 6.4% / 1.7%, 100% | 21.0% / 7.6%, 86.1% | 4 relays |
| kept together (23c5a30, `{"KeepTogether":true}`) | 6.2% / 1.7%, 100% | 24.9% / 10.5%, 86.8% | 5 relays |
| mixed, and homes of 16 at the top price (91802a8) | 6.6% / 1.8%, 100% (worst of five seeds) | 20.1% / 9.4%, 96.9% | 4 relays |

**Choice.** The last. Keeping people together keeps the followed with them, and needs more state. What frees people is a home small
enough to hold nobody who is followed: 44% of homes of 16, against 0.6% of homes of 100.

**Cost.** Small homes use relays faster. Against 200,000 puzzles a day, which also reaches the top price, the censor's peak rose
from 15.5% to 23.9%, and those served fell from 77% to 75%. Following is cheaper for a censor, so we took that.

**Wrong guess.** That one followed identity would spread to a third of the relays, as it did in the rough model. Here it dies out:
re-hoppers never meet newcomers, and a home takes nobody more once one member has paid to leave it.
