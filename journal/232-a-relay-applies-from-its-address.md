# A relay applies from its own address

**Result.** The desk refuses a contact that is not at the address that the applicant came from, or in its IPv6 /64.

**Problem.** The call back showed only that the applicant's listener *answered* at an address. Anything that forwards a port will do for that: a CDN's
edges for a `web` relay, a tunnel service, a router with open UPnP. Addresses are what limits fake relays ([135](135-tags-under-one-portals-key.md)), and these
cost nothing. For a puzzle, a stranger could also have the desk call any public address.

On real processes, in a network namespace, one machine offered forwarded ports in three other /16s. At 96af294 all three were enrolled. Now all three are
refused, and a relay at its own address is enrolled as before. No real CDN was tried.

**Who is affected.**
- Behind a NAT, or a web server on the same machine, the two addresses are the same.
- A dual-stack host must apply over the family that it offers. It already had to, since the call back leaves from the address that was visited.
  Excusing the other family would let one IPv6 address name all of IPv4.
- A machine with several addresses may need `--bind`, and the refusal says so.
- Visitors from loopback and private addresses are excused, as the operator's own. The old check excused every address that is not public, which
  included 6to4 and Teredo.

**Left.** Whoever can also dial out from an address, as through a proxy or a botnet, can still enrol there.
