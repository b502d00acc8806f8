# A cheaper Varnia

**Problem.** A fortieth of the country fills 32 cores, and over a third of that is sleeping and waking.

**Method.** A twentieth of `wave` (375 online, 50 relays, 14 nodes, 30 s) on three cores of a busy host, where the same build drifted by 22%.
So each figure is the processor time of Varnia's proxies, relays and clients, divided by that of the council, whose program did not change.
Each row adds to the one above, unless it says otherwise.

| build | runs | kept |
|---|---|---|
| before | 1.90, 1.89, 1.89, 1.94 | |
| a link's receiver is woken when a segment arrives, and no longer also when it sets out | 1.85, 1.85 | yes |
| an online person's relay is looked at when it may have changed, and not 50 times a second | 1.80 | yes |
| arrivals are rounded to 4 ms, at random so that the mean stays | 1.76, 1.77 | yes |
| the third row, with one processor for each process | 1.55 | for proxies, where there are four or more |
| the same, with four times the processes, to keep their capacity | 2.08 | no |
| the third row, with one processor each and a timer slack of 0.5 ms | 1.45 | no |
| the same with the rounding | 1.42, 1.38 | no |

**The wrong guess** was that many processes of one processor would be cheaper than a few of four. An idle process costs more than a spare processor.
What is cheap is a *full* processor, but a full processor makes people wait: with one for all the clients, p99 rose from about 5.9 s to 6.3 to 7.1 s.
Varnia must not add to the waits that it measures, so clients and relays keep their four. The slack adds a little to every delay, and was dropped for the same reason.
Those three rows were settings of the environment and a line of code, and were not committed.

**The peak decides how many machines a run needs,** and there little is sleeping. On a full machine of clients ([980](980-rehearsing-the-surge.md)) the scheduler took 3%,
cryptography 27%, and page faults 15%, as 1,000 phones grew one heap. Those pages are now claimed during the warm-up, and faults took 3%.
Most of the rest is the shipped client.

**The web server** is now inside each proxy, which saves a socket for each stream. Before, its process took 1% of a run.

**Not tried.** The kernel's own delay in place of the proxy, which needs root. Sharing decrypted contacts among packed clients, which would stop testing each one's.
