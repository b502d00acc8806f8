# 1773: Another firewall taken for ours

An independent model's test of the latest fixes found it. Behind a strict firewall of the user's own, `connect`, `status` and `doctor` without root said "kept offline", though `--tun` had never run.

**Cause.** Since 8e840fc5 they send a datagram that our firewall refuses, and took any refusal for ours.

**Fix.** The refusal counts only if a datagram to the next address is let through. Routes and seals are read directly.

**Test.** `TestAnotherFirewallIsNotTakenForTheTUNs`.
