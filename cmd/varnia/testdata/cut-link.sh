# cut-link.sh DIR runs DIR/run.toml on three network namespaces, with the programs in DIR, and drops
# all traffic to the third from 8 s to 48 s. Run it in network and mount namespaces of its own.
set -eu
cd "$1"
mount -t tmpfs none /run
ip link add switch type bridge
ip link set switch up
for i in 0 1 2; do
	ip netns add "machine$i"
	ip link add "port$i" type veth peer name eth0 netns "machine$i"
	ip link set "port$i" master switch up
	ip -n "machine$i" address add "192.0.2.1$i/24" dev eth0
	ip -n "machine$i" link set eth0 up
	ip -n "machine$i" link set lo up
done

start=$(($(date +%s) + 22))
for i in 0 1 2; do
	ip netns exec "machine$i" ./varnia run run.toml --hopscotch ./hopscotchd --hosts 192.0.2.10,192.0.2.11,192.0.2.12 \
		--index "$i" --large 1 --start "$start" --warmup 20s --out "out/$i" &
	runs[i]=$!
done

sleep $((start + 8 - $(date +%s)))
ip netns exec machine2 nft 'table ip cut { chain input { type filter hook input priority 0; iif eth0 drop; }; }'
sleep 40
ip netns exec machine2 nft delete table ip cut
for run in "${runs[@]}"; do
	wait "$run"
done
