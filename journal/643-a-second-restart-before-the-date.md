# 643: A second restart before the date is known loses a relay's count

**How it showed.** A relay started in a new month without the date, carried bytes, and restarted. When it learned the date it forgot them, and so could pass its monthly cap.

**Cause.** The fix of [bug 137](637-bytes-before-the-date.md) tells the undated bytes from the old month's only in memory.

**Test.** `TestBugASecondRestartForgetsUndatedBytes`.

**What remains.** It is open, and no fix has been tried. The excess is less than one cap. Saving the undated bytes apart would close it.
