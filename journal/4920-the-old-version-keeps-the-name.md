# 4920: The old version keeps the name

## The problem

A release that panicked or hung kept every relay with `--auto-update` down ([4389](bugs/4389-a-bad-release-stayed.md)). Undoing was left to the release that had failed, and the only record was a file's name.
Five more bugs came from the same lack of a state: a passing fault condemned a release, a second update deleted the last version that had worked, and the wait was read from a file's date.

## Who undoes a release

| option | against | |
|---|---|---|
| The new version counts its starts in a file | It must get that far, and cannot see its own hang | no |
| The new version has the name, and first hands over to the old one | Trusts its start. After a power cut nothing else runs | no |
| The old one runs the new in its own process, and leaves a watchdog | When the new one dies, a shell returns and systemd may give up: status 64 is not restarted. The watchdog would have to start an orphan, and could not tell `kill -9` from a crash | no |
| **The old one keeps the name, and runs the new as its child** | A second process until the next stop; some things between versions can never change | **yes** |

Only the last was built. It needs nothing of the new version: the tests' bad releases are lines of shell. Installing changes no file that works, and the one step that cannot be undone, a rename over the name, follows the proof.
Commands that are not roles are handed to the new version, or `update` would keep the old one's keys. So are flags that the old one does not know, unwatched, since it could not take over with them.

[3140](bugs/3140-trying-to-break-updates.md) had turned a parent down, since it "changes the process that systemd and Tor hold". It does not: the parent stays that process, passes on signals, and takes its child with it.
After the proof the parent runs the new program in its own place, only to wait. A second restart would have ended that process too, at the cost of another pause for a relay's people. A child that wants a restart exits with 75, so parents do not pile up.

## The state

One file: a version, its index's hash, a stage, the time waited, and strikes. `running` is saved before the child starts, and each parent holds a shared lock. So `running` with no lock held is a kill or a power cut.
A file that is damaged or cannot be written leaves the old version in use, and makes the wait longer.

**Proof** is that a server has answered the new version about releases, so a later one can mend it, and that it has lived for a while. A client's sign of life is not its connection, or a blocked person would be sent back to a version that may be too old. A relay's is its portal, since nobody may be there to notice.

**Strikes.** A relay with no line looks like one that hangs, and a power cut like a crash. So no failure is final, and each doubles the wait. A panic counts as seven. A failure that the old version meets too is taken back.

**The wait** is time for which a process has run, on the monotonic clock. The council's time would also count the hours when a relay is off, but a relay has that only from its portal, which is the party that offers the release.

## Data (4357)

| option | against |
|---|---|
| Put the whole folder back | Spent vouchers, removed phones, revoked links and a lower count of bytes come back with it |
| Never go back once the data is unreadable | A version that spoils the wallet and panics leaves nothing |
| **Leave it, and put back only a wallet that cannot be read** | What that one run earned is lost. Other files rest on the rule that formats only grow |

## What failed

- `deploy/seal` first ran the check of a release. It then needed Go and its modules, where a home folder had none. `deploy/release` has them, and does it.
- The test that fails each write found that a kill just after installing left the download for good. The proof now removes it.

## What is left

- A flaw that shows only after the proof, and a client that runs but never connects. The second has the old file to open.
- A program that only an administrator can write to is never watched or promoted for other users: its name hands over at every start.
- The update from 259a0610. Watching it would take code that serves only that one step.
- Nothing ran on Windows, macOS or under systemd, and power cuts were kills.
