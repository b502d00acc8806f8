# 940. One revision, and opening the old ledgers

## The problem
Four sets of the council's rules were kept, with 43 checks in 28 files, and 37 optional tails on messages. No network used the first three, but most tests ran under them.
Deleting them is easy. The hard part is a ledger of 2c2c532b: it is a snapshot and up to 2,048 blocks, which mean something else once `Apply` changes.

## Options
| option | why not |
|---|---|
| Restore from a backup | It voids every unspent voucher, and a restored home gets no successor |
| Replay old entries under the new rules | The same voucher can get another home, so the council would contradict what it has told clients |
| Keep a frozen copy of the old state, seating and records | About 6,000 lines by a count of the packages, nearly all duplicates. Not built |
| A command that writes a snapshot at each member's last block | Members stop at different heights, and some have locked a block that is not decided yet. Operators would have to agree on a height |
| **Build the old code from the history, and let consensus pick the height** | Chosen |

`hopscotch-replay` is 2c2c532b's state machine behind a pipe. While a member's snapshot has the old format, blocks go to it. Each upgraded member proposes one fixed entry, and the first block
that holds it switches every member. A snapshot follows at the next block, after which the program is needed only for old backups. It costs one more file in a release, and the history to build it.

## Checked
`e2e/upgrade_linux_test.go` has 2c2c532b's programs write every role's data. It kills each member 16 times, from 12 ms after its start to nearly 4 s, and then uses the old homes, vouchers, invitations and private link.
It also upgrades members one at a time with one far behind, restores an old backup, and upgrades one server. Not tried: a state of millions of identities, and power cuts.

## What went wrong
- Two tails were not for old programs. A replica's OK is read with the same type as its Retry, and the pledge's tail had to come before the consents'.
- A step that mended directories after the first rules was also needed after a restore.
- The key ceremony's tests all ran under the first rules, where an absent holder responds late. That path was dead in every real network, and is gone. Its tests now run with holders that abstain.
