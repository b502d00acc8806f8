#!/bin/bash
# Cuts the paths between four relays of the demo and their portals, and watches the real council's count of
# gone relays. They fail over within seconds, so it should stay at zero. It needs root, nft and jq.
# Run it from the repository's root, with hopscotch and hopscotchd on the PATH.
set -eu
if [ -z "${INSIDE:-}" ]; then
	work=$(mktemp -d)
	trap 'rm -rf "$work"' EXIT
	go test -c -o "$work/attacker" ./internal/portal
	INSIDE=$work XDG_CONFIG_HOME=$work unshare --net "$0" "$@"
	exit
fi
work=$INSIDE
# Only jobs that still run are ended. The ID of one that has gone may be a stranger's by now.
trap 'kill $(jobs -pr) 2>/dev/null || true; wait' EXIT
await() { for _ in $(seq 900); do "$@" && return; sleep 0.2; done; echo "gave up waiting for: $*"; exit 1; }
ip link set lo up
hopscotchd demo --dir "$work/net" > "$work/log" 2>&1 &
await grep -q '^ready' "$work/log"
LIVE_LINK=$(grep -o 'hopscotch-relay://[^ ]*' "$work/log" | head -1)
export LIVE_LINK
council=$(jq -r 'first(.[] | select(.role == "council")).addrs.metrics' "$work/net/members.json")
gone() { curl -s "http://$council/metrics" | awk '/council_relays.*"gone"/ { print $2 }'; }
relays="201 202 203 204"
for i in $relays; do
	hopscotch relay --dir "$work/$i" --listen 127.$i.0.1:4433 --carrier tcp --bind 127.$i.0.1 "$LIVE_LINK" > "$work/$i.log" 2>&1 &
	await grep -qE 'reserve:|serving:' "$work/$i.log"
done
sleep 3
nft add table ip cut
nft add chain ip cut input '{ type filter hook input priority 0; }'
echo "gone before: $(gone)"
dialing=()
for i in $relays; do
	ingress=$(jq -r .ingress.addr "$work/$i/data/relay.json")
	portal=$(jq -r --arg ingress "$ingress" '.[] | select(.addrs.ingress == $ingress) | [.addrs.enroller, .addrs.ingress | split(":")[0]] | join(",")' "$work/net/members.json")
	nft add rule ip cut input ip saddr 127.$i.0.1 ip daddr "{ $portal }" drop
	nft add rule ip cut input ip daddr 127.$i.0.1 ip saddr "{ $portal }" drop
	LIVE_COUNT=40 LIVE_RELAY=127.$i.0.1:4433 LIVE_RELAY_KEY=$work/$i/key "$work/attacker" -test.run TestLiveDials | grep -v PASS &
	dialing+=($!)
done
times=
for second in $(seq 40); do
	[ "$(gone)" = 0 ] || times+=" $second"
	sleep 1
done
wait "${dialing[@]}"
echo "the council counted relays as gone at these seconds:${times:- none}"
[ -z "$times" ] || { echo FAIL; exit 1; }
echo PASS
