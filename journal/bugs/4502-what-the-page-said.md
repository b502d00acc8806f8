# 4502: What the page said

**Found by** models that used the page in a browser, and read it against the guides.

**How it showed.** With the lifeline frozen, the page said "You can browse, but slowly" for 45 s.

**Cause.** The status told only that the tunnel ran through a lifeline. The client knew within seconds that it was late, and was dialling another.

**Fix.** The status has that too. In ten worlds on a fake clock, the page changed 1.4 to 3.4 s after the block. A lifeline that is only slow can now be called silent for a moment.

**Tests.** `TestALifelineThatHasGoneSilentIsNotSaidToCarry`, `TestThePageAndStatusSayOnlyWhatIsTrue`.

| also | now |
|---|---|
| 4504: the network's name was last, and missing after a reconnection; the wrong network could not be left | It is the first figure, always. The error names `--dir` and the folder. A button would delete vouchers, so there is none |
| 4505: a volunteer's states, and the remedy for a closed port, were in English | They are translated, by a model |
| 4507: Quit ended in the notice of a crash, and was missing while connected | The last page stays. `TestQuitIsOfferedWhileConnectedAndIsNoFailure` |
| 4508: nothing was announced, and focus was lost | The headline is a live region, and takes the focus of a button that has gone. No screen reader was tried |
| 4509: "Carried" | It says what it counts |
| 4510: a misleading error, no sign of a copy, small links, and a phone that only shook hands was "not seen" | Mended. The page still names `doctor` and `--puzzle-cap` |
| Each spare could "invite a friend"; the proxy was at `[::]:1080`, with no word of the password; a revoked link led to advice to check the line | Mended |
| `invite` beside a disconnected page said to stop it | It says to press Connect |
| Tor's folder, root's own devices, the port that changes, Chromium's requests to Google | The help and the guides say so |
