# 1275: Root takes a wallet

An independent model's test of the client found it. Running as root in a user's directory locks them out of their wallet.

**Open.** Each save makes a file of root's. A fix was drafted but not tested: refuse such a directory.

**Test.** `TestRootLeavesAUsersWalletAlone`.
