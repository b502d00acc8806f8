# What a council member does not need

**Result.** Little: 33 lines, most of them outside the council. Code that only tests called was another 35.

Four roles each had a channel that was closed and replaced to wake its waiters, and a `select` with a timer. They are now `host.Notifier` and
`host.Await`. A member also wrote its rosters from two places, with no lock between them, and now from one.

**Not built,** with estimated savings.

| cut | saves | why not |
|---|---|---|
| `recent` as a library's LRU | 6 | Eight of them would each need a constructor, and every entry two more pointers and an allocation |
| a portal's silence from the time of its last `Watch`, with no count of those open | 25 | Members that resume from a pause would all find every portal silent |
| one pool of connections for nodes | 4 | Joins for many addresses would push out the pings that are under way |
| the feed of notices as a poll by height | 60 | Probes are not in the ledger, so they would need a feed of their own |
| one request for redeem, check and check-in | 40 | They share their answer already. The rest changes the wire, and is best done with the client |
