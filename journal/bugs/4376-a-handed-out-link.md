# 4376: A handed-out link

**Found by** models that opened handed-out files. Also 4105 and 4106.

**How it showed.** A signed program with another network's link gave that network the person's address and traffic, with no press. A newer file only showed the page of the blocked one. `doctor` asked for a link that the person had never seen.

**Cause.** Opening the file was taken for consent, and each command looked for the link by itself, or not at all.

**Fix.** Until a network has been reached, the page names it and waits for Connect. Commands get their link from `linkFor`. A file whose link the running program lacks presses that one's Quit, unless it is connected or solving a puzzle, and then starts as usual. So it asks its own question, runs the newer code, and works against a page of 259a0610. Passing the link to the running program would have needed a new request, and would have skipped the question.
Someone who has pasted a private link now has a button that leads back to the file's own.

**Cost.** One press, the first time. The scripts of 4105 and 4106 wait for the file to dial unasked, so they can no longer set up. They pass with that press added.

**Left.** `connect`, `doctor` and `update` use the link without asking, since someone typed them.

**Tests.** `TestAHandedOutFileAsksFirstIsExaminedAndGivesWayToANewerOne`, `TestAHandedOutNetworkIsNamedFirstAndAPrivateRelayCanBeLeft`.
