# Judging the promises from outside

**Problem.** A checker that shares the client's code shares its mistakes, and one that allows everything the promises'
wording allows checks little. P1 gives a lookup 30 s, yet a test's lease is 10 to 60 s, so most losses would fit inside
the allowance.

**Its own verification.** The checker has a second decoder and verifier for rosters, directories, rows, vouchers and
registrations, on the standard library alone. The price showed within the hour: a key was dropped from the roster, and
the first live run could not be read. Its unit tests now build their histories with the shipped packages, so the two
readings cannot drift apart unnoticed.

**No grace where none is needed.** The first rule allowed no grace if a row had no hostile replica and at most one lost
disk, and excused any miss while the surviving holders were down. On paper that excused the very build that skips
catch-up: wipe four replicas, freeze the other three. The rule now follows the protocol's own argument. Once four honest
replicas have acknowledged a record and three have kept their disks, the next complete lookup must have it.

**Auditors.** An ask ends at its first byte, and a client whose relay works does not need its lookup. So 24 clients, each
in another home and one in the home that `holders` attacks, look up about every 1.5 s throughout.

**Searching for addresses.** Four bytes turn up by chance: among 2,000 relays, about once in 2 MB of ciphertext. So a
binary address counts only with its port beside it, or in its 16-byte form. Text counts without a port.

**A rule that was wrongly doubted.** In `relays-cut.toml` a home was given a relay that was already cut off, then another.
The first came back 24 s later and registered beside its working successor, which broke P5. The design means a returning
relay to go home, so the rule was changed to order relays by their grants' terms (6d43396). Review refused that as less
strict than the promise. The rule goes by first sighting again, and the system was changed instead.

**A rule that was too kind.** A relay counted as silent whenever a portal was failing. That hid 8 sound relays being
replaced behind a slow, lossy portal. It is now a violation.

**Broken builds** are edits applied by `go build -overlay`, kept as data in `internal/varnia/trial/builds`. Build tags or
hooks would have put the broken code, or a way to reach it, in shipped packages. Each has a control, the same scenario on
the unedited code, so that it is the edit that is caught. The hostile council member is made the same way.

**Overload voids a run.** Fourteen runs at once on 32 cores that were busy with other work took the load average to 1,900.
Clients that wait keep trying, so such a run does not drain. Both runs that ended were void by the lag rule (3.7 s and
7.4 s), and one still showed a real violation of P2.
