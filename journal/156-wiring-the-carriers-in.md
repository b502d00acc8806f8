# What remains, to wire the carriers in

The carriers and `portmap` are built and tested, but no role uses them. [docs/carriers.md](../docs/carriers.md) has the bytes.

1. **`host`.** Add UDP hooks, and a method that returns `carrier.Sockets`. With a proxy, leave `DialUDP` nil. Turn multipath TCP off in `Listen`, and keep-alives off in both `Dial` and `Listen`: a carrier cannot
   reach those of a connection that is wrapped.
2. **`record.Contact`.** Add the `kinds.Kind`, and the web server's name, padded so that all contacts have one size. `Pin` becomes the `carrier.PublicKey`, and the desk's claim an Ed25519 signature by it.
   Tickets and locators grow with it.
3. **`tunnel`.** `Dial` keeps `shakePortal`. The first `Write` of `upgrading` becomes `carrier.Dialer.Dial` with those bytes. Delete `shakeRelay`, `relaykey.go`, `site.go` and most of `relay.go`. Then:
   - A relay's "full" needs a byte at the head of its stream, since carriers have no refusal.
   - `ReachedAddress` does not exist over UDP. The seeker's race and the portal's probes both use it.
   - Patience is reckoned from a dial of three round trips, and is now of one or two.
   - The seeker redials as well as the `Dialer`. One of them should do it.
   - Take the idle ping from `Shape.KeepAlive`. The first ping, at one second, and the 200 ms acknowledgement are rhythms common to all.
4. **Time.** `Route.Seen` is the registration's sequence number, which is the relay's own time in milliseconds. The relay must listen before it registers, and register again when it restarts. Its
   `ListenConfig.Now` returns zero until its clock is set. A probe's `Seen` should be the relay's time as told on the trunk. **A relay learns the time from its portal, but needs it to dial the ingress, and to
   answer the desk's call.** So the desk's `Decision` must carry the time, and a relay that the ingress ignores must go back to a desk.
5. **The relay.** `kinds.Choose` gives its kind and port. Accept from `Carrier.Listen`, and forward. `--site` gives way to a flag for the domain, and to printing `deploy/relay-site` with `web.Path` filled in.
   That path follows from the secret, and so today from the address: for `web`, derive it from the domain, or the volunteer must edit the server whenever the address changes. A stream's remote
   address may be forged until it has sent more than its first bytes, so quotas by address should not count it before then. Run `portmap.Keep`, and treat a change as a move. Ask for BBR on the socket where Linux allows.
6. **The ingress.** Each sibling needs a `carrier.Key` of its own, which the desk gives to admitted relays. Use `tcp`, with `Dialer.Shape` set to the relay's own. The trunk's TLS can stay inside, to prove the
   relay's key. Its heartbeat needs a period that differs by relay. The desk itself still speaks TLS with our ALPN, and could use a secret in the volunteer's link.
7. **The test country.** Its border needs UDP, and rules by carrier. The checker needs P8, worded as in journal 150, and the broken builds can be those listed there. `outsider/` needs at least `tcp`.
8. **Housekeeping.** `e2e/layering_test.go` must let the client link flynn/noise, edwards25519 and apernet/quic-go. The tests skip without Debian's `caddy` and `miniupnpd-nftables`, and the benchmarks also want
   `shadowsocks-libev` and `nmap`. Move the table in docs/carriers.md to the threat model. The front should share `web`'s hello. The shim in `bench/border` can go.

**Not begun:** the client's learning which carriers work on its network, asking the council for one of those, `lost-carrier.toml`, and shaping the link to the gateway.

**Size.** The carriers are about 2,700 lines and `portmap` 500, without tests. Wiring them in deletes about 400.
