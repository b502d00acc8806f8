# 972: Ten thousand moves a second

**The question for many machines.** Do seven members 40 ms apart, with 10,000,000 identities, hold 10,000 moves a second for a minute, with every answer checked?
At 0.6 ms a move the members need 42 cores, and the generator about 20 more. So it takes seven machines of 8 cores, and five for the load.
