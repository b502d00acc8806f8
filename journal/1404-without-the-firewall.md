# 1404: Without the firewall

An independent model's review of the journal and guides found it. After a reboot a machine that used `--tun` is open, and while its firewall is flushed, root's programs that choose their own IPv4 address pass it.

**Open.** Routing rules now hold containers and IPv6. To the rules, that socket looks like the reverse-path check, which must be spared. Nothing was tried for reboots.

**Test.** `TestRootsBoundProgramStaysOfflineWithoutTheFirewall`.
