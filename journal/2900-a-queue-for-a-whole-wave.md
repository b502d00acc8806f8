# 2900: a queue for a whole wave

**The questions for the cluster.** On 32 cores seven members have three each, and the generator is late. (1) With 8 cores each and 40 ms apart, how long do 80,000 and 600,000 take, and does applying beside consensus gain anything? We expect 25,000 a second, and a fifth more with it.
(2) Do real gateways, portals and relays move 600,000 in 30 s? We expect about 35 s, held up by the gateways.
