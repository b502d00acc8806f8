# 1258: Guests that pass the TUN

An independent model's test of the client found it. Containers on macvlan, and bridged guests, go past `--tun`.

**Open.** Their frames meet no inet hook. It needs a filter on each interface, which was not tried.

**Test.** `TestAGuestOnMacvlanDoesNotPassTheTUN`.
