# 3020: A household, by WireGuard

**Problem.** Nearly all users have only a phone, and there is no app. A trial built an APK, but nothing could run it. The one way to share a client was `--socks 0.0.0.0:1080`, which served strangers, and which few of a phone's apps heed.

| option | result |
|---|---|
| The proxy, set in the phone's wifi settings | No UDP, no DNS, and many apps go past it without a sign |
| The computer as the phones' gateway, under `--tun` | Works already for listed networks, but needs root and Linux, and tells no device from another |
| The kernel's WireGuard, and `--tun` | Root and Linux again |
| wireguard-go, ending in our `device` stack | Chosen. Both were dependencies, and the app is in both stores |
| Our own WireGuard, on the Noise library | No queue and no 64 KiB buffers ([3021](3021-what-a-phone-costs.md)), but a protocol of our own to audit. Not built |

## A stack for each device

One stack for all would have shared its tables of connections, queries, datagrams and fragments, and each would have needed a rule of fairness. With one each, `device` only had to be split from its TUN. Removing a device is closing its stack.
The stack has one way out, a function that refuses all but public addresses. Leaving that to the portal would have told it the home's addresses, and a portal with `--allow` would have served them. `--direct` is not applied, since people list their own network there.
wireguard-go drops a packet from any address but the device's.

## Keeping WireGuard at home

wireguard-go's own sockets listen at every address of both families, so a router would have answered on its provider's line. Ours have one private address, hear only its subnet, and have a hop limit of 1.
That is not enough when the wifi goes down: for up to a second the socket still has packets to send, and they would take the default route, where the first hop is the provider. So on Linux it is tied to its interface, and has `SO_DONTROUTE`. Without those two, the test counts 40 packets on the line.

**Which network.** The one with the default route is right on a computer, and the worst choice on a router, whose provider often gives it 10.x. Lists of interface names, such as `docker0`, go out of date. So it chooses only when there is one, of at most 1,024 addresses, and otherwise asks once. A café's /24 still looks like a home's.

**A change of address.** WireGuard lets a peer roam, so the computer could call the phone from its new address. That needs the phone's address on the disk, and lasts only until the app next reads its settings; wireguard-go also has a switch by which mobile apps turn roaming off. A name in `.local` needs a responder that announces the computer. Neither was built. The list names the lost address, and `renew` gives a new code.

**Not solved: the phone that leaves.** It sends handshakes to a private address over its provider's network. A settings file cannot say "only on this wifi". An address in `fe80::/10` would never be routed, but needs the phone's own name for its interface. The card asks for no keep-alives, and every card says to switch off first. That is a note, not a fix. Only an app of our own would be one.

## What is on the disk

Keeping each device's private key would let a code be shown again, and let whoever reads the disk pose as the phone. So it is shown once, for ten minutes at most. Counts and times stay in memory, since they record who was at home when.
The file is replaced whole. One that does not parse is neither used nor overwritten. Removal cuts the device off before it writes, so a full disk cannot keep a lost phone online; the error says that a restart would let it back.

The commands use a lock of their own, and not the directory's, which a page holds even while it is disconnected.

## Beside `--tun`

Its firewall let in only what the client had begun, and a phone begins. One rule now also lets datagrams reach the client's own marked sockets. They answer directly, as they would without `--tun`, so that links no address to a portal's.

## The proxy's password

| option | result |
|---|---|
| Refuse to start without a flag | Breaks running services at an upgrade, and a flag shows in the process list |
| Draw one, and keep it in a file | Chosen. The log names the file, and never the password |

Programs that come by loopback need none, as with the default listener. `Serve` itself refuses a wider listener without a password, so no caller can forget. A program on another machine must name its UDP port, since a datagram carries no password.

## 32-bit ARM

One build, `GOARM=6,softfloat`, suits old Raspberry Pis and routers without floating point. Under `qemu-arm-static` it joins, carries a phone, and moves after a block.

The quick tests of 57 packages that users run were built for it too, and 40 passed under that emulator, `household` among them. None of the other 17 showed a fault of size or alignment:

| why tests failed | how that was checked |
|---|---|
| They run their own program again, which the emulator cannot | The error says so. Most are marks on open bugs |
| They ask the kernel what a socket has yet to send, and got no answer | `proxy` and `tunnel` pass whole as native 32-bit x86 programs. So this is probably the emulator's lack, and **has not been seen to work on ARM** |
| They ran out of time: one each in `proxy` and `discover`, and the whole of `ask/client` | The first two pass on 32-bit x86. The last was not run again |
| `carrier/web` finds a file by its source's path, which `-trimpath` had removed | The error says so |
