# 1070: An exit that reaches what a browser would

**Problem.** A portal had one egress, so a site on the other family got "no such host" or a reset. From reading the code: it also tried only four addresses, in turn, for 5 s each,
and Go's resolver refused `Bücher.example`, `-a-.example` and `0x7f.1`, and appended the operator's search domains to clients' names.

**The second family.** `--egress` repeats. Using the machine's default IPv6 address unasked would need no setting, but that address can be the ingress, or show whose machine it is when the egress is a tunnel.
So it is used only where the ingress is the egress, as in `standalone`.

**No wait.** A and AAAA are asked at once, and dialling begins with whichever comes. On a fake clock:

| the name has | before, by its constants | now |
|---|---|---|
| one dead address, then a live one | 5 s | 0.25 s |
| eight dead in one family, and a live one in the other | never | 0.25 s |
| eight dead, then a live one | never | 4 s |

Racing takes sockets that no session is charged for, so all races share 256 spare ones. Without one, an address gets 2 s. The same race asks name servers, so a lost query costs 0.5 s and not 5.

**Our own queries.** Package net has no way past its check of names, and cannot fetch the other records that [a whole device](1071-a-tun-that-fails-closed.md) asks for. It is kept for `/etc/hosts`.

**Bans.** Reaching IPv6 opens a new way round them: the network's own NAT64 prefix with a private address inside. The exit learns that prefix from `ipv4only.arpa`, and judges each address in its plain form.
A translator that the name server does not announce, or that it has not yet answered about, is not known. An operator who has one should deny its prefix.
