# 3083: a relay on a full line is now and then replaced

`TestARelayWhoseSharedLineIsFullIsKept` gives a relay 6 KB/s, with one queue for all its traffic, for 90 s. In a few seeded worlds its portal gives it up, and its home is shown a successor. Nobody pays.

| code | worlds that failed |
|---|---|
| 3f07f41a | 1 of 80 |
| with the portal's quicker verdicts | 3 of 80 |
| and a comparison's bytes asked for in pieces ([3203](3200-trying-to-make-people-pay.md)) | 1 of 120 |

In the one world that was read, the person's connection stalled for 11 s, and the verdict came ten seconds later. We guess that the client's own comparison filled the line. The pieces may have helped, but these counts cannot show it.
Limit 49 concedes a line that an attacker fills. This one is filled by a single honest person, so it is a bug. The test is left unmarked, and so can fail the gate.

    .ci/run -repeat 120 -only TestARelayWhoseSharedLineIsFullIsKept slow
