# 4355: A restore ignored later checkpoints without a word

**Found by** a model that read the journal (also 4423).

**How it showed.** Only by reading: the fixes of 2400 and 2402 passed over a checkpoint that may be the only sign that other disks have gone back.

**Cause.** They kept a liar from voiding the vouchers by not hearing it.

**Fix.** Any such checkpoint stops the command, which names its source. If the others prove the restore whole, it offers `--vouch`.

**Cost.** One liar can make every operator add a flag.

**Tests.** `TestOneGatewayCannotVoidTheVouchers`, `TestOneMemberCannotVoidTheVouchers`, `TestWhatAnOperatorCanVouchFor`. See also [4800](../4800-whole-needs-a-proof.md).
