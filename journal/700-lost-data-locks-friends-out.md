# 700: A private relay that loses its data locks its friends out (open)

It is the price of [bug 63](563-a-copy-of-a-revoked-link.md)'s fix.

**Found by** the outside check.

**How it shows.** A private relay restarts with an empty `data`, or one from before its last revocation. It takes a new link. Its friends are told that it is off or revoked, until its volunteer runs `hopscotch share --restore` (D24, D30).

**Why it stays.** In one run only `data` was lost. In the other the machine was rebuilt from a copy of the keys, whose link has since been revoked. The disk is the same, and the network keeps nothing of private relays.
The first run needs the link, and the second forbids it.

**Left to try.** The council could keep revocations, if they had a price. Or `private-link-key` could show whether it is a copy, as a [replica's file](587-every-copy-is-lost.md) does. Neither has been tried.

**The test.** `TestBugLostDataLocksFriendsOut`.
