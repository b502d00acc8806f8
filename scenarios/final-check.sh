#!/usr/bin/env bash
# The final check of a release: see docs/testing.md. Run it from the top of the tree, on 16 quiet cores.
#
#   final-check.sh build DIR           compiles all that it needs
#   final-check.sh run DIR [PART...]   runs the parts midwave, crash, hostile and broken, and leaves their records in DIR
#
# On fewer cores, set JOBS to how many small runs may be under way at once.
set -uo pipefail
dir=$(realpath -m "${2:?give build or run, and a directory}")

declare -A trials=(
	[midwave]='midwave-.*'
	[hostile]='two-hostile-members|hostile-nodes-02|hostile-lifeline|two-clocks|scan|scan-sites|dark-wave'
	# One flaw for each thing that the checker judges.
	[broken]='(broken|control)-(no-catch-up|expired-lease|sixth-seat|no-hint|believes-clients|unsealed-address|out-by-the-ingress|answers-a-replay|pays-at-once|restore-without-blocks)'
)
declare -A jobs=([midwave]=12 [hostile]=5 [broken]=8)

promises() { "$dir/varnia" promises --random 0 --programs "$dir/programs" "$@"; }

build() {
	go build -o "$dir/" ./cmd/varnia && go build -C bench -o "$dir/bench" . &&
		promises --compile --out "$dir" --only "^(${trials[midwave]}|${trials[hostile]}|${trials[broken]})\$"
}

# 45,000 people come in 30 s. Members fail one after another, and then all at once.
# They give way to the generator, which stands for other machines, or seven that load their states together would make it late.
crash() {
	printf '#!/bin/sh\nexec nice -n 15 "%s" "$@"\n' "$dir/programs/shipped/hopscotchd" >"$dir/member"
	chmod +x "$dir/member"
	HOPSCOTCH=$dir/member "$dir/bench" wave -identities 1000000 -relays 10000 -gateways 4 -n 45000 -over 30s -patience 40s -recall \
		-fault '0s kill 0 2s' -fault '6s old 1 2s' -fault '10s pause 2 4s' -fault '14s wipe 3 1s' -fault '21s kill all 2s' 2>"$dir/crash.log"
}

if [ "$1" = build ]; then
	build
	exit
fi
parts=("${@:3}") status=0
[ $# -gt 2 ] || parts=(midwave crash hostile broken)
for part in "${parts[@]}"; do
	echo "$part:"
	if [ "$part" = crash ]; then
		crash
	else
		promises --jobs "${JOBS:-${jobs[$part]}}" --out "$dir/$part" --only "^(${trials[$part]:?no such part})\$"
	fi || status=1
done
exit $status
