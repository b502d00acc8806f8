#!/usr/bin/env bash
# Runs the whole country, or a tenth of it. docs/testing.md has the steps in order.
#
#   country.sh tenth BIN DIR [FLAGS]            a tenth, on this machine of 32 cores, in slow motion
#   country.sh host BIN DIR HOSTS INDEX [FLAGS] one host's part of the whole; the first gathers the record in DIR/out
#   country.sh pack DIR PIECES                  cuts that record into pieces to carry away
#   country.sh check BIN DIR PIECES             judges it from those, anywhere, and writes DIR/table.md
#   country.sh rehearse BIN DIR [FLAGS]         the last three, in small, on loopback addresses
#
# BIN has varnia and hopscotchd; for slow motion or profiles, those of "varnia build BIN". FLAGS are for "varnia run", and override
# the ones here. These variables can be set: SCENARIO, COUNCIL, GATEWAYS, PORTALS, LIFELINES, LARGE, PROBE, FIRSTS, DROP, UNFIT and PIECE.
set -euo pipefail
here=$(dirname "$0")

tenth() {
	local bin=$1 dir=$2 scenario=${SCENARIO:-$here/surge-tenth-short.toml} wave
	wave=$(sed -n 's/.*at = "\([0-9]*\)s", do = "blocking_wave".*/\1/p' "$scenario" | head -1)
	"$bin/varnia" run "$scenario" --hopscotch "$bin/hopscotchd" --out "$dir/out" --state "$dir/disks" \
		--council "${COUNCIL:-7}" --gateways "${GATEWAYS:-4}" --portals "${PORTALS:-5}" --lifelines "${LIFELINES:-1}" --server-cores 8 \
		--warmup 110s --slow-motion "4,-10s:3,${wave:?the scenario needs a blocking_wave}s:10,$((wave + 15))s:5,$((wave + 30))s:3" "${@:3}"
}

# order prints the probes of the hosts that are to take part, as journal 5140 says. The best of the first FIRSTS gathers the record.
# The rest follow from the best down, so that the council gets the best. The last DROP are spares, and those in UNFIT are the first such.
order() {
	local ranked first
	ranked=$(awk -v unfit=" $(tr -s ',[:space:]' ' ' <<<"${UNFIT:-}") " 'index(unfit, " " $1 " ") { $2 = 0.01 } 1' "$1")
	first=$(head -n "${FIRSTS:-1}" <<<"$ranked" | best | sed -n 1p)
	echo "$first"
	grep -vxF "$first" <<<"$ranked" | best | head -n "-${DROP:-0}"
}

best() { LC_ALL=C sort -k2,2gr -k1,1; }

# Servers are laid out as docs/operating.md says. Each member and portal has a host of eight cores, and gateways and lifelines are two to a host.
host() {
	local bin=$1 dir=$2 address index failed=0
	local council=${COUNCIL:-7} gateways=${GATEWAYS:-44} portals=${PORTALS:-42} lifelines=${LIFELINES:-44}
	mkdir -p "$dir"
	"$bin/varnia" probe --for "${PROBE:-20s}" --hosts "@$3" --index "$4" >"$dir/probes"
	order "$dir/probes" >"$dir/chosen"
	cut -d ' ' -f 1 "$dir/chosen" >"$dir/hosts"
	address=$(sed -n "$(($4 + 1))s/ .*//p" "$dir/probes")
	index=$(awk -v address="$address" '$1 == address { print NR - 1 }' "$dir/hosts")
	if [ -z "$index" ]; then
		echo "this host is among the slowest, and is left out"
		return
	fi
	echo "this host is machine $index"
	"$bin/varnia" run "${SCENARIO:-$here/surge.toml}" --hopscotch "$bin/hopscotchd" --out "$dir/out" --state "$dir/disks" \
		--hosts "@$dir/hosts" --index "$index" --powers "$(cut -d ' ' -f 2 "$dir/chosen" | paste -sd ,)" \
		--large "${LARGE:-$((1 + council + portals + (gateways + lifelines + 1) / 2))}" \
		--council "$council" --gateways "$gateways" --portals "$portals" --lifelines "$lifelines" --warmup 175s "${@:5}" || failed=$?
	mkdir -p "$dir/out" # A start that was given up keeps its record too.
	if ((index == 0)); then cp "$dir/probes" "$dir/chosen" "$dir/out"; fi
	"$bin/varnia" gather "$dir/out" --hosts "@$dir/hosts" --index "$index"
	return "$failed"
}

pack() {
	mkdir -p "$2"
	rm -f "$2"/piece-*
	tar -C "$1/out" -c . | zstd -q -T0 -9 --long=27 | split -d -a 3 -b "${PIECE:-60M}" - "$2/piece-"
	(cd "$2" && sha256sum piece-* >sums)
}

check() {
	(cd "$3" && sha256sum --quiet -c sums)
	mkdir -p "$2"
	awk -v dir="$3" '{ print dir "/" $2 }' "$3/sums" | xargs -d '\n' cat | zstd -qd --long=27 | tar -C "$2" -x
	"$1/varnia" table "$2" >"$2/table.md" || true # The check says more of a run that has no table.
	"$1/varnia" check "$2"
}

rehearse() {
	local bin=$1 dir=$2 i pid pids=() failed=0
	export SCENARIO=${SCENARIO:-$here/surge-rehearsal.toml} COUNCIL=4 GATEWAYS=3 PORTALS=2 LIFELINES=1 LARGE=3 PROBE=3s DROP=1 PIECE=500K
	mkdir -p "$dir"
	printf '127.250.0.%d\n' 1 2 3 4 5 6 >"$dir/hosts"
	for i in 0 1 2 3 4 5; do
		host "$bin" "$dir/$i" "$dir/hosts" $i --warmup 60s "${@:3}" >"$dir/$i.log" 2>&1 &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do wait "$pid" || failed=1; done
	tail -n 12 "$dir"/[0-5].log
	((failed == 0))
	pack "$dir/0" "$dir/pieces"
	rm -rf "${dir:?}"/[0-5] # The machines are released.
	check "$bin" "$dir/record" "$dir/pieces"
}

case ${1:-} in
tenth | host | pack | check | rehearse) "$@" ;;
*) sed -n '2,11s/^# \{0,1\}//p' "$0" >&2 && exit 2 ;;
esac
