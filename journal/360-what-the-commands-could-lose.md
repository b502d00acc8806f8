# What the commands could lose

**Result.** The commands, `demo`, `founding`, `progress` and `pt` went from 2,859 lines to 2,493, with the split of [361](361-two-programs.md) included.
About 35 of those moved to `council` and `relay`, and about 25 more went from `gateway` and `socks`. The aim was 500 in all; this is 354.

**Problem.** Nothing here had been cut. A search of the docs, tests, benchmarks and the test country showed which flags anything used.

| gone | instead | cost |
|---|---|---|
| `link=` on Tor's Bridge line, with a client made at the first request; starting with no command under Tor | `connect LINK` in `ClientTransportPlugin` | one line of torrc holds the link, and it is not the Bridge line |
| the client's phase as `STATUS` lines for Tor's controllers | the same news is in Tor's log | |
| `connect --network` | the link. The demo's client now starts as a real one does | |
| `gateway --cert`, `--key` and `--max-conns` | nginx and `--plain`, or `--pin`, as the guide always said | |
| `found --lease` and `--prefix`; `--log-json`; `help COMMAND`; help's sections | the defaults; `key=value`; `COMMAND --help` | |
| each command's check of its argument and required flags, and start and close of its process | declared once, in `cli` | a missing argument is named, not explained |
| an interface and two types for the client's screen | one type | |
| the demo's plan, and its check of `--epoch` on resuming | one file with the first address | `--epoch` counts only for a new network, as its help says |

**Not built.**
- *One file of configuration for servers.* They already read one, and a flag is one line with its help. Decoding a file into each `Config` would save about twenty such lines, and need
  the help written elsewhere. The estimate of 1,850 lines counted on more than there is.
- *One struct for the six fields that every role's `Config` has.* Four lines here, and a change to every test that starts a role.
- *A demo that founds in its own process.* About 30 lines, but it would no longer show that the operators' commands work, and a network on one server will want to print those.
- `founding` is as it was: nearly all of it is the rules for IDs, and the description that an approver reads.
