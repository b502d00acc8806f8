# 2743: a second reading of changed tests and checkers

A model that had not made these changes read them against bb53a529. It ran nothing for this. The verdicts are model-labelled.

| file | verdict |
|---|---|
| `check/online.go`, and its test | Stricter. A download counts as resumed only after a new relay, and people who never began count against a run's validity |
| `check/answers.go` | Stricter. A lease must also outlast the client's last look at the clock |
| `check/waste.go` | No promise is touched. A figure of processor time went from it |
| `check/payments.go` | **Both.** It has a new check, and counts payments at a returning relay as mistaken. But it excuses leaving any relay whose look is blocked, and not only one whose carrier is named |
| `poor_service_test.go` | **Looser for 1447.** Members keep STUN, and it awaits the decision to move and not the payment. The test of 1416 only lost its mark |
| `policed_test.go` | The old case remains, unmarked, beside more. One new test expects a payment, at one datagram a second to one relay |
| `frozen_sizes_test.go` | Stricter: more sizes, and no mark |
| `shares_test.go` | The same limits, and portals now restart. No suite runs its large form |
| `fakeclock.go` | The check for leaks is unchanged. That for a stopped clock may use a trace that is 5 s old |
| `testbed.go` | No limit changed. But people now begin armed, so **older fault tests try the short move, and few try the long one** |
| `hostile-member.toml`, `future.toml` | They follow moved code, and the first also lies under tickets |
| `outsider/moving.go` | It follows revision 4's fields, and accepts one more prospect |

**Since.** 1447's first form is back, unchanged, as the marked test of bug 2443. A second reader notes that its network has no relay which such a client could take, so a fix must give it one. The excuse in `payments.go` stays: a border that drops one carrier of a look drops the other, so those relays are blocked, and it was wrong to call such moves mistaken ([2360](bugs/2360-a-look-and-not-a-name.md)).
