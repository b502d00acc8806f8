# 2461: `--tun` opened the machine in plain use

**Found by** models that read [2460](../2460-trying-to-break-relays-and-exits.md) and the guide. Also 4381 and 4382.

| bug | how it showed | cause | fix |
|---|---|---|---|
| 2461 | A desktop's SIGTERM, before systemd said "stopping", gave the network back and removed the unit | No sign of a shutdown was taken for the person's wish | Only SIGINT and `tun-off` give it back. Asking systemd is deleted |
| 4381 | Without systemd, a boot script's `--tun` was refused, and the machine stayed online | A refusal left things as they were, and nobody read it | With no controlling terminal, any failure to start shuts the machine |
| 4382 | After a kill and a reload of the firewall, a new interface had no filter | Only the unit follows new interfaces, and it ran only after a restart | `--tun` starts the unit at once. By reading, that also bounds [1779](1779-a-qdisc-in-the-seals-place.md) to a second after a kill, from Linux 5.16 |

A model that tried this found that a mistake in the settings still left the machine open (5009), since the command had not begun. It now shuts it if `tun` is anywhere in what could be read: `TestAScriptsMistakeInItsSettingsLeavesTheMachineOffline`. If `tun` is only in a file that cannot be read, nothing can know.

**Cost.** `kill` and `systemctl stop` leave the machine offline until `tun-off`. A router whose script lacks `--open-after-restart` is offline, but for its listed networks, until someone mends that. systemd was only imitated.

**Tests.** `TestASignalOtherThanCtrlCLeavesTheMachineOffline`, `TestALineThatIsAddedAfterAKillAndAReloadIsSealed`. `TestAMachineStaysOfflineAfterARestart` now has systemd say "running" at the SIGTERM. `TestTheTUNDoesNotStartWhereARestartWouldOpenIt` demands an open machine on a terminal, and a shut one without. `TestTheTUNLeavesOthersFiltersAsTheyWere` has its refusal on a terminal.
