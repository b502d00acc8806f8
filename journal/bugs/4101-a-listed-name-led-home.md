# 4101: A listed name led home

**Found by** a model that tried the protected browser with `--direct '*.test'`.

**How it showed.** A foreign page loaded a picture from a listed name that resolved to 127.0.0.1, and a server there got the request.

**Cause.** Only the name was compared with the list. The site's owner or the provider's resolver chooses the address.

**Fix.** Each address is checked as its socket is made, so a second lookup cannot change it. For any program, a name may lead to the internet, or to a listed network. The protected browser gets only the first, since a page could also name a listed address itself. The machine's own prefixes do not count as the internet, since on IPv6 a home's addresses are public.
A `--proxy` resolves names itself. If it is at home, the browser sends nothing direct.

**Cost.** A printer's name needs its address listed too. The protected browser cannot open the router's page. Each direct dial lists the machine's addresses.

**Left.** A router's public IPv4 address is not known here, and some answer at it from within.

**Tests.** `TestAListedNameLeadsNeitherToTheMachineNorToItsNetwork`, `TestNoListLeadsTheProtectedBrowserToThisMachine`.
