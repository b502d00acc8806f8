# 639: An app that finds the secret address takes a UDP association (open)

**How it shows.** A program names port 0, and another app reads the socket's address from the system's list, as it can before Android 10. If it sends
first, the association is its own. This is the rest of bug 76.

An app that cannot list sockets can learn the port by failing to bind it, and then try every address. Scaled from 500,000 datagrams, that takes about
150 s on one busy core. So an association that is left unused is at risk there too.

**The cause.** A SOCKS5 datagram has no password.

**What was considered,** though not built. Refusing port 0 is sound, but takes UDP from the many programs that name it. A time limit on the first
datagram hinders only the search, and breaks programs that ask early. Asking the system who owns the sender's socket needs code for each platform.

**The test.** `TestBugAnAppThatListsSocketsTakesAUDPAssociation`.
