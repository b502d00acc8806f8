# 1081: Portals learn their siblings, share relays, and drain

**The problem.** A third portal took 16 commands and a restart of each sibling, and relays then stayed at 17, 0 and 0. A restart reset open downloads.

**Siblings.** Portals already passed round their signed enrollers. Telling relays all of those is unsafe: nothing in a descriptor proves its operator, and an enroller learns who calls it.
So a portal offers only addresses at which the operator's key has answered, and saves them. It gives each with the portal's key, since a ranking by address could be redrawn at will by changing port.

**Shares.** These were considered, and only the last was measured.

| rule | trouble |
|---|---|
| Leave it to the relays' own choice | A relay with users stays, and so does one whose portal is as near as the new one |
| Nine eighths of the mean, plus 16 | 17, 0, 0 stays |
| Refuse every move at the share | A relay that flees a missed shard or a full portal is refused too |
| **Nine eighths plus one; refuse only optional moves; wait ten minutes unless a portal was added** | chosen |

| run, on three shared cores | result |
|---|---|
| 2 portals and one more, 20 relays, real processes | The new one had its share 5 to 17 s after the approvals (15 runs, three at a time) |
| 2 and 18 more, 60 relays, 24 downloads at a time | From 43 and 17 to at most 4 each within 30 s. Two portals then drained in 4 s each, and restarted. 168 of 168 downloads were whole, with no move and no relay reported gone |
| 100 portals, 60 relays that all enrol at one, fake clock | All healthy. Every relay knew all 100, 46 portals had relays, and the fullest had 4. No cost |
| 2 and 98 more, real processes | **Did not settle.** Portals took 2.5 of the 3 cores, at 2% of a core each with no one hot spot. After a minute 44 lacked the council, and relays had not spread. No download broke, but one portal reported a sound relay gone |

That last run needs a larger machine. It had a census every 10 s, which is now one call a second at most; that was not measured by itself.

At first a portal kept a share that it had worked out from only some siblings. A new one then refused relays, and 2 of 12 runs took over 45 s. It now counts again when a link opens or closes.
A review found that a stolen sibling could claim to be empty, and so be sent every relay. The total is now at least what a threshold of members say.

**Draining** uses the same request to move. It counts a relay until the council has it elsewhere, and still takes relays that have nowhere else.
The first run with 20 portals stalled with one relay left. That relay had ignored a request that came soon after its last move, and the second was the same status, so it was never sent. The fault was older than draining. Before the fix one of five runs of the test of adding a portal stalled too, probably for this reason.

**The bound on one operator.** Gone relays that clients knew count against it for a week. With 100,000 live relays, a fifth replaced daily and all of those known, 131,072 refused newcomers on the second day, and 240,000 are needed. It is now 262,144.
So that a full list fits one reply of 16 MiB, a sibling's relay now takes 35 bytes in it, not 48. A list of that size has not been sent.
One portal may still enrol only 32,768, and a link names few. So a portal with a surplus sends away first those that are not yet enrolled.

Still open: limits on a prefix are counted for each portal, so 100 portals let one /24 enrol 100 times as many relays.
