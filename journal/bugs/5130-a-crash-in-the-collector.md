# 5130: a crash in Go's collector (open)

In one run of the gate, at 8488cc43, the quick tests of `internal/council/ledger` died with `fatal error: found pointer to free object`, in the background sweeper. The seed was 318709018. The machine's other cores were busy.

The package has no `unsafe` code of ours. Its tests run on the seeded runtime, which is a patch to Go's own and is in no shipped program. So the cause may be that patch, a library, Go or the machine. We have not found out which, and have seen it in no other run.
