# 674: A tun2socks in its own process gets no UDP (open)

**How it shows.** An app gives the port and the password to a tun2socks, as the guide says. If that is a separate process and names port 0, its datagrams are dropped in silence, and so its DNS queries too.

**Found by** an attack on the fix of [bug 139](639-the-secret-address-can-be-found.md).

**The cause.** The fix of [639](639-the-secret-address-can-be-found.md) admits only the proxy's own process. That fix stays, because the bug before it let another app use the tunnel and learn its exit.
Its owner's user is what marks a socket as the app's, and from Android 10 an app cannot look that up.

**The test.** `TestBugATun2socksInItsOwnProcessGetsNoUDP`.

**Left to try.** No fix has been written. Where the system lists sockets, admit a sender that it lists under the proxy's user. Where it does not, the secret address can only be searched for. A socket bound to
every address, with `IP_PKTINFO`, would see the wrong guesses, and could admit only its own process after a few. The attacker in 639's test would then have to be another user. It needs trying on a phone.
