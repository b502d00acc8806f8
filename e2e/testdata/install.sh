# Installs the package $1, and runs a network as its unit would. It must run in its own mount,
# network and PID namespaces. All that it changes is kept in memory, at the empty directory $2.
set -euxo pipefail
export PATH=/usr/sbin:/usr/bin:/sbin:/bin
mount -t tmpfs none "$2"
mount -t tmpfs none /run # hides any systemd that is running
for dir in etc usr var; do
	mkdir "$2/$dir" "$2/$dir.work"
	mount -t overlay none -o "lowerdir=/$dir,upperdir=$2/$dir,workdir=$2/$dir.work" "/$dir"
done
[[ -L /lib ]] # so that the units, too, land in /usr
ip link set lo up

dpkg --install "$1"
dpkg --install "$1" # as an upgrade
[[ $(stat -c '%U %a' /var/lib/hopscotch) == 'hopscotch 700' ]]
for role in council gateway node portal relay standalone; do
	complaints=$(systemd-analyze verify "hopscotch@$role.service" 2>&1)
	[[ $complaints != *hopscotch* ]]
done

# The unit's command, as its user and with its one capability, which port 443 needs.
echo 'ip 127.0.0.2' >/etc/hopscotch/standalone.conf
command=$(sed -n 's/%i/standalone/g; s/^ExecStart=//p' /lib/systemd/system/hopscotch@.service)
HOPSCOTCH_PUZZLE_KIB=64 setpriv --reuid hopscotch --regid hopscotch --clear-groups --no-new-privs \
	--inh-caps +net_bind_service --ambient-caps +net_bind_service $command >"$2/log" 2>&1 &
timeout 120 sh -c "until grep -q ^ready '$2/log'; do sleep 0.2; done" || { cat "$2/log"; exit 1; }
kill $!
wait $!

# Root sets up every role from an inventory, and the service's user can then run each. This stands in for systemd.
mkdir -p /run/systemd/system "$2/bin"
cat >"$2/bin/systemctl" <<'END'
#!/bin/bash
role=${3#hopscotch@}
case $1 in
enable)
	setpriv --reuid hopscotch --regid hopscotch --clear-groups --inh-caps +net_bind_service --ambient-caps +net_bind_service \
		$(sed -n "s/%i/$role/g; s/^ExecStart=//p" /lib/systemd/system/hopscotch@.service) >>/run/roles.log 2>&1 &
	echo $! >"/run/$role.pid" ;;
is-active) kill -0 "$(cat "/run/$role.pid")" ;;
esac
END
chmod +x "$2/bin/systemctl"
cd "$2"
cat >inventory.toml <<END
founded = $(date -u +%F)
without = ["independence", "fronts", "zone", "lifeline", "stun"]
settings = { min-nodes = 1, puzzle-kib = 64, client-effort = 8, node-effort = 8 }
council.c = { party = "ann", address = "127.0.0.3" }
gateway.g = { party = "ann", address = "127.0.0.4", url = "https://127.0.0.4/", pin = true }
portal.p = { party = "ann", address = "127.0.0.5" }
node.n.address = "127.0.0.1"
END
umask 077
for server in c g p; do hopscotchd prepare inventory.toml $server >>inventory.toml; done
for server in c g n 'p --ingress 127.0.0.6:443 --egress 127.0.0.7'; do PATH=$2/bin:$PATH hopscotchd join inventory.toml $server; done
council=$(sed -n 's/^metrics //p' /etc/hopscotch/council.conf) # The usual port is the standalone's.
timeout 120 sh -c "until curl -fs --noproxy '*' $council/healthz; do sleep 0.2; done" || { cat /run/roles.log; exit 1; }
hopscotchd links inventory.toml | grep hopscotch-relay://
[[ -z $(find /var/lib/hopscotch ! -user hopscotch) && $(stat -c '%U %G %a' /etc/hopscotch/portal.conf) == 'root hopscotch 640' ]]
rm -r /run/systemd

dpkg --purge hopscotch
[[ ! -e /usr/bin/hopscotchd && -s /var/lib/hopscotch/standalone/council/key ]]
