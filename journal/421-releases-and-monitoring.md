# Releases and monitoring

**Result.** `deploy/release` builds six archives and two Debian packages, with checksums. Two clones of one commit, in different directories and with separate build caches and umasks, gave the same eight files. Both were on one machine.
Metrics have four latency histograms and the process's figures. Each of the eight alerts fires in a `promtool` test.

**An alert could never have fired.** `GatewayShedding` watched a metric that had been renamed. Its `promtool` test would have passed all the same, since a test invents its own series. So another test checks each name in the
alerts and the dashboard against a running network's `/metrics`.

| metrics | |
|---|---|
| Prometheus's client library | Not tried. It publishes exact counts, so one person's request would show in a histogram's sum, and a relay's clients in its open files |
| round each bucket up to 8 | Not tried. The sum still changes at each request, and one request can move every bucket by 8 |
| **publish a copy at every eighth observation** | (chosen) Buckets, sum and count stay consistent. A quiet server's latency is stale |

The process's figures come from the library `procfs`, and only on Linux. Processor time and memory are exact, so they can show that a server is in use.

| packaging | |
|---|---|
| GoReleaser or nFPM | Not tried. A large tool for each verifier to trust, in place of 80 lines of shell |
| **`go build -trimpath`, tar, zip and `dpkg-deb`** | (chosen) The version is passed to the linker, so it does not depend on how the source was checked out. The compressed bytes depend on those tools' versions |

**Not tried.** The test installs the package over a private overlay of the system, has `systemd-analyze` verify the units, and runs the unit's command as its user. It does not boot systemd, so the unit's sandbox is untested
for `standalone`. The dashboard has not been opened in Grafana: Grafana's Go SDK parses it, and Prometheus answered each query from a running network. The macOS, Windows and arm64 programs are built, but not run. Releases are not signed.
