# 1431: no council and two clocks

**Found** by an independent model's reading of the journal and the guides. With the council down, a restarted relay serves nobody if its portal has lost the time and their clocks differ.

**Cause.** It answers no flight without a time that it can trust, for fear of replays.

**Fix,** in part. The relay saves the council's time against the machine's steady clock, as the servers do. Until the machine reboots, it needs neither wall clock. Only Linux says whether it has.

**If both machines reboot,** the later of the two clocks would serve when one is right. But both may be behind, and the relay would then answer recorded flights. It now uses [a skew](../5641-a-skew-for-each-run.md), which needs neither.

**Tests.** `TestARelayKeepsTheCouncilsTimeUntilItsMachineReboots` and `TestARelayServesAfterItAndItsPortalRebootWithOtherClocks`.
