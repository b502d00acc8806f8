# How recent must a silence be?

**Problem.** P5 excused a successor if the home's earlier relays had been silent together at any earlier moment. One pause
early in a run excused a replacement at any later time. A withdrawal counted as silence for ever, and so did a junk flood for as
long as it lasted, which anyone can send. A fault on any portal also counted.

**Measured.** In 12 runs with 621 successors, 590 were first seen within a second of a moment when every earlier relay of their home
had a fault on it. The other 31, all in `mute-site`, had no such moment at all, and were the bug that it was written for. None
needed the latitude.

**Choice** (077daed). The moment must now come after the previous relay was first seen, and within 30 s of the successor's
first sighting. The second bound is dropped if the successor or any server had a fault in those 30 s, or the home has had three
relays and may have had to wait for a seat, since the checker sees a successor only once it registers. A withdrawal ends when
the relay registers again. A flood at a relay is not silence. Sixteen runs with 664 successors were judged by both rules, and no
verdict changed. No successor in them came of a bad line, so they say nothing of `degrade`, which still counts as silence.

**Portals: left as it is.** A successor that only a portal's fault excuses is already a violation of `recovery`, so the clause
picks the label and never lets a run pass. Narrowing it to the relay's own portal would mean taking the relay's word for where
it is attached. The new bound does apply: a portal that failed long ago now leaves it a violation of P5.
