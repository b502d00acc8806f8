# Status pages that keep nothing about a client

**Result.** `relay` and `connect` each serve one page on 127.0.0.1, at a random port and a secret path that `status` prints. It has no script. The relay's shows the most people at once and the bytes, for each of
30 days. In Chromium, a rebound name and another site's `fetch` both fail, even given the secret.

| question | chosen | instead | why |
|---|---|---|---|
| Who may read it? | a secret path, and a loopback `Host`; anything else is hung up on | a fixed port, checking `Host` and `Origin` | Any site could fetch a fixed port, and learn from an answer that its visitor uses Hopscotch. Other users of the machine could read it. A site can still scan ports and time the failures |
| Is the address stable? | no, new at each start | saved | Bookmarks would keep working, but it is more code, and whoever took the port meanwhile would be sent the secret |
| What is "people helped"? | the most addresses connected at once | distinct addresses a day, by a keyed hash or a sketch | Whoever seized the running machine could test a suspect's address against either. Ours undercounts, since idle clients disconnect |
| Is a portal's probe a person? | no: a connection counts after 8 KiB | every connection | Every relay in reserve would show one person |
| How fine is the history? | days | hours too | On a quiet or private relay, hours show when one person was online. The days' counts are exact, so they show on which days someone was |
| The client's history | none | charts, as for the relay | It would be a record of the person's use |
| How is it rendered? | `Fprintf`, through one function that escapes | `html/template` | That makes the stripped program 16.3 MB instead of 13.7 |

Commit 5d7d3c2 has a saved address, hourly charts kept in memory, and a flag to turn the page off. They were taken out for about 110 lines. The other alternatives were not built, except to measure the last.

Screenshots, wide and narrow, light and dark, showed two faults that tests did not: its four charts fell three and one, and the proxy's address broke in the middle of its port. Firefox and Safari were not tried.

**`status` and the demo.** The demo leaves a symbolic link to its client in the user's configuration directory while it runs. Searching `/tmp` would let another user plant a status. A link from every `connect --dir`
would leave a trace on the machine of someone who keeps Hopscotch on a memory stick.
