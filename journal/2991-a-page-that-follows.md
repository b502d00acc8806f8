# 2991: A page that follows the client

The page of [1001](1001-a-page-with-buttons.md) had no script, and reloaded every 2 or 10 s. That cleared selection and focus, showed "Connected." for up to 10 s of an outage, and ended in the browser's own error page.
It did not reload at all beside a box of text, so an invitation hid the connection's state. A household's page always has such a box.

| option | why, or why not |
|---|---|
| Reload a frame that holds only the state | No script, but the buttons depend on the state too, and the frame still ends in an error page |
| Push changes over one long request | A browser allows six to a host, so a seventh tab hangs. Every part of the page would need a way to say that it has changed |
| Send JSON, and build the page in the browser | The page would be written twice, once for people without scripts |
| **Ask for the same page four times a second, and patch what differs** | Chosen. The server has no new state, and a hidden tab asks nothing |

Only the last was built. The script is allowed by its hash, and may talk only to its own origin. The secret path and the check of a press's origin are as before.

In 8 runs on busy cores, read every 0.1 s, an outage showed after 0.10 to 0.23 s, and a killed program after 0.21 to 0.42 s. The latter takes two failures, since a browser drops requests when the machine changes networks.

- **A stranger at the port.** The page goes on asking after the program has ended, in case it was only paused. Whoever takes the port is then told the dead secret, and could answer "Connected." So each answer carries a second secret, which no request does.
- **A button is never relabelled into another.** Nodes are matched by name, so one that goes is removed, and a press cannot land on its successor's action.
- **Presses were at first dropped while any other was unanswered.** But a poll can show the next button before that answer comes. Only a second press of the same button is dropped now.
- **A used invitation cannot be shown as used.** The inviter is not told, by design. The page says that, and heads one that is shown again as perhaps used.
- **A free port is for the page only.** A script that runs `connect` would not notice a move, and would use the other program. The page says where the proxy is, and that port 1080 is not ours.
- **How long an outage may take** is read from package `timing`: a minute, then five, then no promise. The handshake of a client that wakes is not called an outage for its first 3 s.
- In a screenshot 360 pixels wide, the lifeline's balance was two screens down among the figures. It is now in the first box.

## The terminal (bug 2465)

Progress, `status` and errors follow the locale, by the page's own tables. An error is cut at its joints, and each piece is looked up. The relay's page is translated too.
Logs stay in English, for whoever is asked to help. So do help, operators' commands, and errors that have a value in mid-sentence, so the bug stays open for those.
