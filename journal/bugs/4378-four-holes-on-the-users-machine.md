# 4378, 4385, and parts of 2141 and 4402

All four were found by models that read the journal for what it admitted. Each has a test that fails without its fix.

## 4378: a private link was dialled with no warning

**Cause.** No roster lists a private relay, and a censor can run a real one. So [no check](4108-a-restart-behind-nat.md#the-others) can tell its link from a friend's, and the person was not told that only they can.

**Fix.** The page says what the link's maker will learn, and sends nothing until a second press. `connect` says so too, and waits for Enter if the link is its argument and it has a terminal. The translations are a model's.

**Cost.** One press. A link in a setting is not asked about, since that would stop a service. **Test.** `TestAPrivateLinkIsUsedOnlyOnceThePersonTrustsIt`.

## 4385: users could read the metrics through a translated egress

**Cause.** A server knows its monitor only by an address, and `join` can refuse only an egress that is listed as one.

**Fix.** No exit carries a client to the five ports that an inventory uses, unless its operator has opened that address. To refuse only the servers' addresses would tell users which those are. A secret for each monitor would change every operator's Prometheus.

**Cost.** Users cannot reach ports 9720 to 9724 anywhere. An operator who chooses another port by hand is not protected, and the guide says which to use. **Test.** `TestExitPolicy`.

## 2141: a program that uses the `client` package

**Fix.** The check that the commands had is now the package's too, unless the program dials for itself. It fails every new socket, to gateways as well, so the client has no evidence to pay on.

**Cost.** One listing of the interfaces for each socket. **Open** for guests: see [4960](4960-what-is-left-on-the-users-machine.md). **Test.** `TestAClientOpensNothingInsideAnothersTUN`.

## 4402: two networks that give the same IPv4 address

**Cause.** Since [2322](../2322-a-route-that-is-not-in-use.md), a change of IPv6 alone leaves a relay on IPv4 alone.

**Fix.** A public prefix that takes another's place is a new network. One that only comes and goes is not, and it counts once a minute at most, so 2322 stays fixed.

**Cost.** A redial when a provider renumbers. **Open** without IPv6. The router's hardware address would tell, but only on Linux, and any neighbour could then keep a client from its evidence. **Test.** `TestAnotherPublicPrefixIsAnotherNetwork`.
