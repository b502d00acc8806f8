# An old link, and an exit status

**A relay's notes belong to its link.** It tried its saved ingress and desks before those in its link. So a volunteer who moved to a new link and a new address, as we advise when an
operator's key leaks, showed that address to the thief at once. The notes now name their link, and under any other only the month's count is kept.

We compare the whole link, and not just the operator's key: an operator may also publish a new link because a desk was seized. That costs a puzzle. The test counts, in the kernel, every packet
from the new address to anywhere but the new portal.

**A wrong command line exits with 64.** The systemd unit does not restart a role after that, and it used to be 2, which is also Go's status after a panic. Always restarting would have been
one line less, but would hide a mistake in the configuration in a loop. The test crashes each role, and checks its status against the unit. It does not run systemd.
