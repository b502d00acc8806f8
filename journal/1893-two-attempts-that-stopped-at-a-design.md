# 1893: Bugs 78 and 432, as far as a design

Both were admitted in earlier reviews ([951](951-which-limits-hold.md), [1150](1150-the-last-of-the-wrong-answers.md)), and nothing here was built. 432 was later [fixed another way](bugs/2340-a-mark-that-is-its-own-stamp.md).

**78.** A restarted listener that is silent to strangers cannot tell an old timestamp from a replay of what it answered before. To answer with its time would show it to whoever recorded a flight. To search faster takes 144 flights for a day and a window of ten minutes, which marks client and relay. A fix needs a second kind of flight, with no timestamp, that the relay saves before it answers, and refuses once it has lost its disk. Since [1891](1891-no-survey-of-fronts.md) clients ask for `tls` first, which does not have the bug.

**432.** On Windows a copy over the key keeps its file's ID, and may keep its times, so neither shows that the key is untouched. NTFS's update sequence number (`FSCTL_READ_FILE_USN_DATA`) should. A mistake would bring a revoked link back, and only a real NTFS could test it.
