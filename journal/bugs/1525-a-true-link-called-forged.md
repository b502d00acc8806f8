# 1525: A true link is called forged once a gateway is removed

**Found by** an independent model's test of links and fronts, on unchanged programs at ec0de8b0.

**How it showed.** Of two gateways, one signs fronts, and the link that this prints is published. An amendment removes that gateway. A newcomer with the link gets online, and is told that it may be forged, and that a server may have seen their address (`link_fault` is `unsigned`). So a routine change makes the one warning of forgery (D53) a false alarm.

**Runs.** 2 of 2. A link from before the fronts were signed is rightly called `stale`.

**Cause.** `Network.Listed` knows signed fronts only for gateways in the newest roster. By reading, the same follows from an amendment to a gateway's entry, and from dropping more than 16 fronts.

**Fix.** Gateways, network files and wallets keep the `Fronts` of the last eight entries that were removed or amended, and pass them on after those of the listed ones. Links are judged by them, and nobody dials them. Older programs ignore them.

**Cost.** Up to eight more records in an update. Whoever has a removed gateway's key can have a link to their own server called out of date, and not forged.

**Second try.** Both lists are bounded, so a link from before 16 later fronts of its gateway, or eight later entries, was still doubted. Links then carried a signature for each front ([1851](1851-a-rebuilt-gateway-forgets-its-fronts.md)): 142 letters each, and no help for fronts that were already out.

**The wrong guess behind both.** We took "old" for the milder verdict. But anyone can buy a name that a network has given up, or get its address from the CDN. An old link's server may have seen the person's address just as a forger's may, so "out of date" was a wrong answer too.

**Fix.** There is one verdict, `unlisted`: the link names a server that is not known to be in the network now. It always says that the address may have been seen. The signatures, which were never released, are deleted, with the trimming of links that they had needed. The lists stay for one purpose: an old link does not send a client to a gateway that the council has removed.

**Cost.** A true new link is warned of while the old fronts are blocked, until its front has shown the signed list. The warning is then taken back ([2023](2023-a-fresh-link-is-doubted.md)). A signature would have spared that, but it has no date, so it would also have let a client go unwarned to a name that had been sold.

**Tests.** `TestALinkWithARemovedGatewaysFrontIsWarnedOf`, `TestOnlyThePresentFrontsAreListed`, `TestARemovedGatewaysFrontsOutlastARestart`. The tests that told old from forged are deleted with that verdict, not passed.
