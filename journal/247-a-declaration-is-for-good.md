# A declaration is for good, and a restore keeps the keys

**Result.** A member that has declared a restore stays stopped until a roster of that number passes, and signs one origin unless told to replace it.
It refuses an origin that has other keys than those it noted. Both faults were shown on a running network with one hostile member of four.

**Taking back.** We told operators to delete `data/restore.json`. Two did, the council ran on, and a hostile member later added its signature to
theirs: everyone went back to the old origin. A signature cannot be unsigned, so the advice went, and the file left `data`, where putting back a
copy also deleted it (`TestADeclarationOutlastsTheData`). If the hostile can complete a roster, t − f honest members have signed and stopped,
so no threshold is left to confirm anything that it would undo. If fewer signed, any amendment takes the number and frees them.
An operator who deletes the file all the same is one of the faulty.

**A split.** With two of four for each of two origins, some must sign twice, and a hostile member can then pass both. No rule avoids that
without another round of agreement. So it takes `--replace`, and the way out is one more restore, whose roster follows either
(`TestTheWayOutOfASplit` passes both, and ends with the misled member voting).

**Other keys.** The origin's maker could put in a transcript of its own, with good shares for all, and know every tag for ever.
Members now note the public keys outside `data`. Two ways round that were found by reading: a finished ceremony waiting to take over, so an era
drops whatever was under way (`TestAnOriginsCeremonyIsAbandoned`); and a transcript whose late response changes the key, so the note covers the dealt key too (not tested).
Members' signatures on the keys, kept in the state, would outlast the loss of the note as well. That is longer, and was not built.
