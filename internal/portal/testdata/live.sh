#!/bin/bash
# Runs one attack against real processes, in a network namespace of its own. It needs root.
# Run it from the repository's root, with hopscotch and hopscotchd on the PATH.
#
#   live.sh certificate [CERTIFICATES]   an applicant against a portal that has 8 GiB; 1 is the control
#   live.sh client [CERTIFICATES]        the same, from whoever is between a client and its gateway
#   live.sh abandoned [CONNECTIONS]      one user against a relay with the default carrier and caps
#   live.sh overload CARRIER [RATE]      one user's handshakes at a relay that can send 1 Mbit/s; 5 a second is the control
#                                            With LIVE_STRANGER=1 they come from someone who lacks the secret.
#   live.sh flood CARRIER [RATE]         the same, enough to fill that line, with a user who can pay and two relays to spare
set -eu
if [ -z "${INSIDE:-}" ]; then
	work=$(mktemp -d)
	trap 'rm -rf "$work"' EXIT
	go test -c -o "$work/attacker" ./internal/portal
	INSIDE=$work unshare --net "$0" "$@"
	exit
fi
work=$INSIDE server=203.0.113.1 other=198.51.100.1
# Only jobs that still run are ended. The ID of one that has gone may be a stranger's by now.
trap 'kill $(jobs -pr) 2>/dev/null || true; wait' EXIT
await() { for _ in $(seq 600); do "$@" && return; sleep 0.2; done; echo "gave up waiting for: $*"; exit 1; }
apart() { [ "$(readlink "/proc/$1/ns/net")" != "$(readlink /proc/self/ns/net)" ]; }
# attack runs one attacker, and shows what it said. One that fails, or does not run, has tested nothing.
attack() {
	local said
	said=$("$work/attacker" -test.v -test.run "^$1\$" 2>&1) || true
	grep -vE '^(=== RUN|--- PASS|PASS)' <<< "$said" || true
	grep -q "^--- PASS: $1 " <<< "$said" || { echo "FAIL: the attacker did not finish"; return 1; }
}
peak() { awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$1/status" 2>/dev/null; }
child() { for pid in $(pgrep -P "$standalone"); do grep -qaP "\x00$1\x00--dir" "/proc/$pid/cmdline" && echo "$pid"; done; true; }
metric() { curl -s "http://127.0.0.1:$1/metrics" | awk -v name="$2" '$1 ~ name && $1 !~ /^#/ { print }'; }
ip link set lo up
ip address add $server/32 dev lo

hopscotchd standalone --dir "$work/net" --ip $server > "$work/log" 2>&1 &
standalone=$!
await grep -q '^ready' "$work/log"
LIVE_LINK=$(grep -o 'hopscotch-relay://[^ ]*' "$work/log" | head -1)
users=$(grep -o 'hopscotch://[^ ]*' "$work/log" | head -1)
export LIVE_LINK LIVE_OWN=$other:8443 LIVE_RELAY=192.0.2.2:4433 LIVE_RELAY_KEY=$work/volunteer/key
ip route add local $other dev lo

# volunteer starts a relay in a namespace of its own, behind a router. It is the only relay, and gets a user.
volunteer() {
	kill "$standalone"; wait "$standalone" || true
	echo "allow $other/32" >> "$work/net/portal.conf"
	mv "$work/net/relay.conf" "$work/relay.conf"
	: > "$work/log" # or the last run's "ready" could be read
	hopscotchd standalone --dir "$work/net" --ip $server > "$work/log" 2>&1 &
	standalone=$!
	await grep -q '^ready' "$work/log"
	unshare --net sleep 1000 &
	home=$!
	unshare --net sleep 1000 &
	router=$!
	await apart $home
	await apart $router
	ip link add outer type veth peer name wan netns $router
	nsenter -t $router -n sh -ec "ip link add lan type veth peer name inner netns $home; echo 1 > /proc/sys/net/ipv4/ip_forward
		ip address add 192.0.2.1/25 dev lan; ip address add 192.0.2.130/25 dev wan; ip link set lan up; ip link set wan up
		ip route add default via 192.0.2.129"
	ip address add 192.0.2.129/25 dev outer
	ip link set outer up
	ip route add 192.0.2.0/25 via 192.0.2.130
	nsenter -t $home -n sh -ec 'ip link set lo up; ip address add 192.0.2.2/25 dev inner; ip link set inner up; ip route add default via 192.0.2.1'
	nsenter -t $home -n hopscotch relay --dir "$work/volunteer" --listen $LIVE_RELAY "$@" "$LIVE_LINK" > "$work/volunteer.log" 2>&1 &
	relay=$!
	await grep -qE 'reserve:|serving:' "$work/volunteer.log"
	hopscotch connect --dir "$work/user" --socks 127.0.0.1:1080 "$users" > "$work/user.log" 2>&1 &
	user=$!
	await grep -q 'serving:' "$work/volunteer.log"
	sleep 8
}

case $1 in
certificate)
	portal=$(child portal)
	prlimit --pid "$portal" --data=$((8 << 30))
	echo "the portal's peak before: $(peak "$portal") MiB"
	LIVE_COUNT=64 LIVE_CERTIFICATES=${2:-3355000} attack TestLiveCompressedCertificate &
	attacker=$! most=0
	while kill -0 $attacker 2>/dev/null; do
		now=$(peak "$portal") && [ -n "$now" ] && most=$now
		sleep 0.1
	done
	echo "the portal's peak: $most MiB"
	sleep 1
	if ! kill -0 "$portal" 2>/dev/null; then
		grep -rhaE -m2 'fatal error|out of memory|cannot allocate' "$work/log" "$work/net/portal" || true
		echo "FAIL: the portal has died"
		exit 1
	fi
	wait $attacker
	;;
client)
	kill "$standalone"; wait "$standalone" || true
	hopscotch connect --dir "$work/user" --socks 127.0.0.1:1080 "$users" > "$work/user.log" 2>&1 &
	user=$!
	LIVE_OWN=$server:443 LIVE_CERTIFICATES=${2:-3355000} attack TestLiveFalseGateway
	echo "the client's peak: $(peak $user) MiB"
	[ "$(peak $user)" -le 100 ] || { echo "FAIL: over 100 MiB"; exit 1; }
	;;
abandoned)
	volunteer --carrier tcp
	echo "the relay's peak before: $(peak $relay) MiB"
	LIVE_COUNT=${2:-2500} attack TestLiveAbandonedConnections
	echo "the relay's peak: $(peak $relay) MiB; its open sockets: $(find /proc/$relay/fd -lname 'socket:*' | wc -l)"
	[ "$(peak $relay)" -le 256 ] || { echo "FAIL: over 256 MiB"; exit 1; }
	;;
overload)
	volunteer --carrier "$2" --max-rate 100KB
	kill $user; wait $user || true
	hopscotch connect --dir "$work/user" --socks 127.0.0.1:1080 --puzzle-cap 1ms "$users" > "$work/user.log" 2>&1 & # It can complain, but not pay.
	hopscotch relay --dir "$work/spare" --listen $other:4433 --carrier tcp --bind $other "$LIVE_LINK" > "$work/spare.log" 2>&1 &
	await grep -qE 'reserve:|serving:' "$work/spare.log"
	nsenter -t $router -n tc qdisc add dev wan root tbf rate 1mbit burst 4kb latency 500ms
	echo "before, the other relay is: $(grep -oE '(reserve|serving):' "$work/spare.log" | tail -1)"
	for _ in $(seq 12); do curl -sm 5 -x socks5h://127.0.0.1:1080 http://$other:9/ || sleep 2; done > /dev/null &
	LIVE_COUNT=${3:-500} LIVE_CARRIER=$2 attack TestLiveHandshakes
	echo "afterwards it is: $(grep -oE '(reserve|serving):' "$work/spare.log" | tail -1)"
	echo "the relay was sent $(nsenter -t $home -n awk '/inner/ { print int($2 * 8 / 40e3) }' /proc/net/dev) kbit/s, and tried to send $(nsenter -t $home -n awk '/inner/ { print int($10 * 8 / 40e3) }' /proc/net/dev)"
	metric 9700 council_moves_total | grep -v ' 0$' || true
	kill -0 $relay && echo "the overloaded relay never stopped"
	[ -z "${VERBOSE:-}" ] || tail -n 12 "$work/volunteer.log" "$work/spare.log" "$work/user.log"
	! grep -q serving: "$work/spare.log" || { echo "FAIL: the home was given a second relay, and nobody paid"; exit 1; }
	;;
flood)
	volunteer --carrier "$2" --max-rate 100KB
	third=203.0.113.200
	ip route add local $third dev lo
	for spare in $other $third; do
		hopscotch relay --dir "$work/$spare" --listen "$spare:4433" --carrier tcp --bind "$spare" "$LIVE_LINK" > "$work/$spare.log" 2>&1 &
		await grep -qE 'reserve:|serving:' "$work/$spare.log"
	done
	nsenter -t $router -n tc qdisc add dev wan root tbf rate 1mbit burst 4kb latency 500ms
	for _ in $(seq 12); do curl -sm 5 -x socks5h://127.0.0.1:1080 http://$other:9/ || sleep 2; done > /dev/null &
	LIVE_COUNT=${3:-500} LIVE_CARRIER=$2 attack TestLiveHandshakes
	sleep 10 # for a move that is on its way
	known=$(hopscotch lookup --json --dir "$work/user")
	successors=$(grep -oE "($other|$third):4433" <<< "$known" | sort -u | wc -l)
	moves=$(metric 9700 council_moves_total | awk '{ n += $NF } END { print n + 0 }')
	echo "the home was given $successors successors, and $moves moved"
	[ -n "$(metric 9700 council_questions_total)" ] || { echo "FAIL: the council's metrics cannot be read"; exit 1; }
	grep -q :4433 <<< "$known" || { echo "FAIL: the home has no relay"; exit 1; }
	[ "$successors" -le 1 ] || { echo "FAIL: one flood earned two relays"; exit 1; }
	[ "$moves" = 0 ] || { echo "FAIL: its user paid"; exit 1; }
	! grep 'moving' "$work/user.log" || { echo "FAIL: its user set out to pay"; exit 1; }
	;;
esac
echo PASS
