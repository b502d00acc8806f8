# 4735: A dial with a guessed timestamp began a fault's 5 s

**Found by** a model that tested clients with wrong clocks, on real processes.

**How it showed.** Eight people rebooted with a clock 3.5 hours fast. From 2 to 4.5 s after the launch their path failed for 4 s, and all decided to pay.

**Cause.** The relay ignored their first dials. Those were rightly no evidence, but the 5 s ran from them. The first dial with a good timestamp came seconds after the council had told the time.

**Fix.** A fault begins with the first dial that had its chance. When the clock is first set, or jumps by over 5 s, the open dials count as guesses, and the relay is dialled again at once. The same rule covers dials behind NAT that got no hole.

**Cost.** Someone on UDP who reboots into a block waits for the council's time before their 5 s begin.

**Test.** The random worlds' promise "nor for a fault that follows a guess at the time". Before, someone paid in 84 worlds of 100 on `tcp`, and 33 on `udp`. Now nobody does in 200, on any carrier.
