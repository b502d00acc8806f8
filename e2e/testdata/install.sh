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

dpkg --purge hopscotch
[[ ! -e /usr/bin/hopscotchd && -s /var/lib/hopscotch/standalone/council/key ]]
