# 1271: Packet too big

An independent model's test of the client found it. `--tun` ignores "packet too big".

**Open.** ICMP never reaches the stack. A fix was drafted but not tested: let it in.

**Test.** `TestTheTUNHeedsPacketTooBig`.
