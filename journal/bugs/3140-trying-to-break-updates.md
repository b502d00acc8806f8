# 3140: Trying to break updates, the handed-out file, spares and monitoring

A review of [3050](../3050-updates-through-the-network.md), [3080](../3080-spares-in-time.md) and [3081](../3081-an-operator-sees-a-wave.md) by someone who wrote none of them.
**Nothing installed code that was unsigned, older, or for another system.** What broke was getting an update at all, and what follows one.

## What broke

| bug | what went wrong | mended by |
|---|---|---|
| 3140 | A release that printed its version and then failed left no working program: the old one was overwritten. With `--auto-update` no later release could mend that, since the relay never ran again | The old one is kept aside until the new has reached a server with releases. One that was restarted into, and ends with an error before then, puts it back. A relay does not try that version again unasked |
| 3141 | One gateway that named a later signed version, and withheld it, kept the published release from every portal and lifeline of a network with two gateways, and stranded too-old clients for good. `SHA256SUMS` and its signature from the download site are all that it needs, and a network's operators need not be the publisher | `Fetcher.OrEarlier`: servers and too-old clients go on to the newest release that they can fetch, if that is newer than their own |
| 3142 | A dormant client that was asked to update went directly to a gateway beside its relay, as did an awake one if one hidden way failed. `update LINK` showed a relay's address to gateways | A dormant client lists only its relay. Ways are listed again after each round, and a direct one never goes beside a hidden one. A relay refuses a link |
| 3143 | Saying "busy" renewed a server's 40 s four times, so it could slow an update five times more than the threat model said: 20 minutes for six pieces | One deadline for all tries. The threat model also had left out frozen lines |
| 3144 | An update that filled the disk left it full, where the wallet may be. A zip that was no release gave "no server could be reached", "no newer version" or `%!w(<nil>)` | The download is removed after a failed write. Such a file is called what it is |
| **3145, open** | Eight addresses in eight networks, with 50 requests a second each, keep a portal from copying a release from a gateway: in 45 minutes on the fake clock it had at most 4 parts of 18. Mostly the head was refused too, and then `/healthz` has no warning. The threat model said that people with a relay are unaffected | Not mended, but a server now warns when every gateway refuses it the head. `publish` on each portal avoids it |
| 3146 | A tag such as `v2027.01.1` made a release whose programs could never update, and which no program could read | `deploy/release` refuses it. This has no test |
| 3147 | Taking `monitors` out of the inventory and joining again left the old machine its access | `join` removes what it wrote |
| 3148 | An inventory was accepted whose servers could not start or be scraped: two of one role at one address, a server on its own metrics' port, or an IPv6 server with only IPv4 monitors | It is refused, with the line |
| 3149 | A monitor at a portal's egress let every user read the servers' metrics | That portal's `join` refuses it. An egress that is translated to a monitor's address is not seen |

## Choices

**Going back (3140).** A parent that watches the new version would also see panics and hangs, but changes the process that systemd and Tor hold. Counting starts in a file cannot tell a crash from a person who quits while blocked.
So only an exit with an error is undone, and the old file is there for the rest. The failed version stays aside under its own name, which is the only record that it failed. A passing fault, such as a held port, also undoes a sound release; the log says so twice a day.
Nobody has tried a new version that rewrites its stored data and then fails.

**Settling (3141).** A client that is not too old still waits for the newest that it has heard of. It has a relay, and settling would let whoever can block the honest servers choose a release that was replaced for a reason.

**The flood (3145).** Four places for waiting requests go to whoever asks most often. More places would share the rate among networks, but a censor has thousands. The mend is a budget of their own for the roster's servers, who would have to sign their requests.
That adds to a protocol that is meant never to change, and tells gateways which portal has which egress, so it was not done in a hurry.

## What held

- On real programs: disks of five sizes; 30 kills from 30 to 900 ms into an update from a file, each followed by another try; four updates at once; a symbolic link; names with spaces, `$` and a leading hyphen; a folder of another user's; a truncated file and a changed byte. The program always ran, in the old version or the new. One kill left the download's folder behind.
- By reading, and by the author's tests: other namespaces, lines before and after the signed text, mixed releases, endless data. Unpacking stops at the signed size. Each file is synced before its rename.
- A release read from a portal is a bulletin, and so pays the session's share of `--max-rate` like any download. The guess that it did not was wrong.
- The handed-out line is ignored if it is damaged, or if the wallet has another network or a private relay. Of two lines the last counts, and an update keeps only that.
- A real process served its monitors over IPv6 and IPv4, and cut off others. By reading, a portal's reload sets none of the monitor's flags again. Wallets from before revision 4 end before `HashMicros`.
- The changed tests in `e2e/release`, `e2e/inventory`, `e2e/layering`, `user_linux_test.go` and `deploy/alerts_test.yml` are as strict as before.

## Journal 3080 against its tables

Its figures for waits agree with its first table. Its claim about censors is kinder than the second.

- Against the client as shipped, `followed` knows 6.1% of relays on average and not 4.9%, which is a quarter more. The mean of `blind-waves` rises by 0.4 points and that of `habits-grind` by 0.2, and three peaks by 0.2 to 0.4. The text names only the first. `habits-siege` falls by 1.2.
- "No censor gains against the threat model's tables" compares the worst of three seeds with means from another journal, for three of six censors. No spread is given, so changes under half a point show nothing either way. Those tables came from a model that no client matched.

So **a shorter wait was bought with revealed relays,** against one censor at least. In its favour: the old figure came from stranding people, 9% of them for over an hour; the peak fell; and an app that stays open was already near the new figure. The rule was left as it is, since that is a choice of policy and no slip in the code.

## Not tried

A real power cut; Windows and macOS; systemd; a hostile server at the level of HTTP; a flood of requests for releases during a real wave; the model's runs.
By reading only: if two lifelines are dialled at once, the loser's balance can stay in `LifelineMB` until the winner's next changes.
