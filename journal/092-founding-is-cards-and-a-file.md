# A network is founded from public cards, and the demo does the same

**Problem.** No party may see another's keys, and members must be replaceable without costing anyone an identity.

**Choice.** Each party runs `keygen` and hands over a card; anyone runs `found`; everyone reads the result. An amendment is
a file too, which each operator approves on their own member's disk. So there is no ceremony, no dealer and no
administrative port. This is possible because a threshold signature here is a list of ordinary ones. A fingerprint covers a
card's addresses as well as its keys, and `TestChangesShowsEveryField` changes each field of a roster in turn to show that
none can slip past an approver.

The demo runs those very commands as child processes, so each end-to-end test also tests founding. On a 32-core machine it
was ready in 3 to 4 s, and resumed in 1 s (`hopscotch demo`, to the nearest second).

**What the tests on real processes found.**
- A portal that an amendment had removed kept its relays, and their registrations lapsed. It now stops, and they move.
- Relays heard of sibling portals only at a desk, so one that went straight back to its ingress never heard of a new one.
  This showed only when the tests ran on two cores.
- Three portal restarts in a row made a client take its relay for blocked, and pay to leave it. Allowing more short-lived
  carriers would only have moved the line; now a death counts only if the same run of the same portal answers again.
- With `--socks` on port 0 the demo chose a port, closed it, and lost it to one of its own members' connections.

**Showing that addresses stay hidden.** Searching captured traffic proves little, since it is all encrypted.
`TestAddressesStayHidden` therefore also searches each process's memory, and checks that the same search does find relays'
addresses in a portal and on a client's disk.
