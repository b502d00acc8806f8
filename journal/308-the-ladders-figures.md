# The ladder's figures, and what remains to be run

**Result.** At d4b81a6 the four `habits` scenarios and the twelve rows of the [threat model](../docs/threat-model.md#results) meet their targets, at the worst of five seeds, and the four once at full size. The tables are there.
Missed: the two best answers of a censor with 200,000 puzzles a day ([305](305-the-censors-best-answers.md)), and no relay left idle ([307](307-idle-relays-and-volunteers-caps.md)).

    go run ./cmd/varnia sweep scenarios/model/habits/*.toml
    go run ./cmd/varnia sweep --turnover 0.01 scenarios/enumeration.toml scenarios/model/reach/*.toml
    go run ./cmd/varnia sweep --seeds 1 scenarios/model/attacks/*.toml      # all but flood and squat were run

A full-size run is a `habits` file with ten times its nodes, relays, clients and censor. The flood takes about half an hour.

**Noticed.** `knock-out-long` takes the reserve down to 1.4%, with 495 users on a relay, though 99.97% of asks hold. We have no figure for the ladder before these changes, and did not trace it.
`everything` holds 79.9% of asks, and its peak known is 63.6% where the lanes had 55.9%.

**On real processes,** 23 trials passed, `flood-and-climb` and `three-relays` among them. No live client has reached the top rung, and no live run was set up to outlast the 114 epochs after a move.

**Still to be run.**

    go run ./cmd/varnia promises --out DIR      # the other trials, the random schedules and the broken builds
    go test ./...                               # only seating, the council's state, the simulations, the model and varnia were run
    go run ./cmd/varnia sweep scenarios/model/attacks/{flood,squat}.toml scenarios/model/calm/{year,crowded-networks}.toml
