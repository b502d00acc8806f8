# 1404: Without the firewall

An independent model's review of the journal and guides found it. After a reboot a machine that used `--tun` is open, and while its firewall is flushed, root's programs that choose their own IPv4 address pass it.

**Fix.** To the routing rules, root's bound socket looks like the reverse-path check, which must be spared. The [seals](1772-names-after-a-reload.md) hold it.

**Open:** the reboot. The kernel keeps nothing, so a service would have to run before the network comes up. The client installs nothing on the machine, and that was not tried.

**Test.** `TestRootsBoundProgramStaysOfflineWithoutTheFirewall`. `TestAMachineStaysOfflineAfterARestart` is marked, and only imitates the restart.
