# 4380: A removed phone came back

**Found by** a model that tried what the guide admitted.

**How it showed.** A phone that was removed on a full disk was carried after a restart, though room had been made. So was one whose list came back from a backup.

**Cause.** A removal needed a new file, and was not tried again. Nothing told a list from its copy.

**Fix.** Each device has a stamp, as a private link has, and is carried only while that is no copy. A removal deletes the stamp, which needs no room. The list follows when it can, and is tried each second. A device whose stamp is a copy is listed, and waits for its owner to confirm it. An old list over the present stamps loses just the keys that have been ended.

A list of 259a0610 has no stamps, and is given them when it is first opened. Their folder appears in one step, since a device that it lacks counts as removed.

| other option | why not |
|---|---|
| One stamp for the list | A removal would still need room, and confirming would be all or nothing |
| Overwrite the key in place | Disks that copy on write need room for that |
| Keep the removed keys outside the folder | They would come back with a backup of the whole home, and be one more trace |

**Cost.** After a restore, every phone is offline until it is confirmed. So the script's variant with a backup cannot finish: it waits for the other phone to come back unasked. `TestNoBackupBringsBackAKeyThatWasEnded` shows that case in four forms. The variant with a full disk passes.

**The first fix lost devices** (5007), as a model that tried it found. With only the list put back, confirming one made the folder, and the rest then counted as removed. Now all get a stamp first, and one that is missing beside copies is only doubted. `TestACopyThatLacksStampsLosesNoDevice`.

**Left.** A snapshot of a whole disk, and a backup from before stamps that replaces the whole folder, look just like the original.

**5014.** A model that tried the fix found that a list from before stamps, first read on a full disk, had none to delete. The removal is then an empty file, which needs no block either, and goes when the list is next saved. It costs nothing otherwise. `TestADeviceWithNoStampIsRemovedOnAFullDisk`.

**Tests.** Also `TestADeviceThatIsRemovedOnAFullDiskStaysRemoved`, `TestARemovalThatTheDiskRefusedIsShownAndSavedLater`, `TestAListFromBeforeStampsKeepsItsDevices`.
