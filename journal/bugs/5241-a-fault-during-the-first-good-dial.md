# 5241: A fault that began during the first well-dated dial

**Found by** the random worlds, when "nor for a fault that follows a guess at the time" was run with 2,000 seeds. Seeds 711 and 1015 paid, as they do at 8d042435.

**How it showed.** A machine with a wrong clock launches, and its relay on TCP takes the connection but ignores the flight. The council sets the clock, and the client dials again. That dial connects, and the path then fails for just under 5 s. The client paid.

**Cause.** A fault's time begins when the relay's address first answers, and a round trip later for the flight that is on its way. After bug 4735 it also began no sooner than the first dial with a sure timestamp, but from when that left. Its round trip to connect was not allowed for, since the address had answered already.

**Fix.** The fault's time begins no sooner than the address first answers a dial whose timestamp is sure.

**The first form** added a round trip to when that dial left. That was too little if its first packet was repeated, and it also put off the portal's fact, which cost a question. That question reshuffled the worlds, and put one of open bug [2265](2265-a-relay-that-keeps-changing-its-tricks.md) (seed 121) among CI's 500.
The present form passes that seed, but does nothing for 2265: of 6,000 worlds 5 fail with either form, and 4 at 8d042435.

**Cost.** One round trip, for someone whose clock was wrong and whose relay takes connections and then fails.

**Test.** Both seeds are among those that every run tries.
