# 4557: on Windows no refusal was recognised

**Found by** a model that read Go's source. There `syscall.ECONNREFUSED` is a number that no socket gives, so a relay took a restarting portal for a dead path.

**Fix.** `host.IsRefused`, in all nine places. No Windows machine was run: the test gives it the error that Go builds there.

**Tests.** `TestARefusalIsKnownOnEverySystem`, and `TestNoShippedCodeComparesASocketsErrorWithAUnixNumber`, which forbids the mistake.
