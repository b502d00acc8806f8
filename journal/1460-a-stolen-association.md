# 1460: A stolen association

An independent model's review of the journal and guides found it. Without a password, any local program takes a SOCKS UDP association by sending first.

**Open.** The named port is heeded only with a password. No fix was tried, nor was Android.

**Test.** `TestAnAssociationBelongsToThePortThatItNames`.
