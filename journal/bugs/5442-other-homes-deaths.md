# 5442: Other homes' deaths cost a voucher

**Found by** a model that recorded clients under faults, on real processes.

**How it showed.** Three homes lost four relays each to SIGKILL. A fourth then lost two, and its people paid, with three successors left in its budget and relays in reserve.

**Cause.** A home's second silence in an hour is refilled from a ration for the whole network, since a censor may be knocking relays out. The council took every "gone" for such a silence, though the portal knew that the machine had ended the uplink and refused connections. A flood does neither.

**Fix.** The portal says so, in a byte of the event that "gone" did not use. The council then counts the relay as if it had withdrawn, but still gives it the grace to restart in. A hostile relay or portal gains nothing, since it could report a withdrawal.

**Cost.** A censor that can crash a relay's process, and not only fill its line, is bound by each home's budget alone.

**Still open: silent deaths,** as by a power cut. Every honest party sees what it does when a censor knocks out two relays in each of many homes. Without the ration that censor is shown four more relays for each of its homes, and not one. To wait in place of paying does not help, since a small network's ration regains two in six hours.

**Tests.** `TestOtherHomesDeathsCostNoVoucher`. `TestOtherHomesSilentDeathsCostNoVoucher` is marked.
