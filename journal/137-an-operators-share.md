# An operator's share

**Problem.** An operator's portal sees where its users go, and can invent relays. Nothing stopped one from serving every home.

**Choice** (4d65a71). Of n operators, one that serves 2/(n+1) of the homes is drawn last: never if it is alone, at two thirds of two,
at a third of five. It is an order and not a refusal, so a home still gets a relay when the others have no proven one. A fixed share would
mean nothing with few operators and little with many. A hard cap would strand people beside a reserve. Neither was built.

`TestAnOperatorsShareIsCapped` holds an operator with nine relays in ten to two thirds of the homes. It was not measured in the model,
whose operators are all alike.

**Left.** The smaller operators' reserves are used up first, and after that the cap gives way. A successor that crosses to another
operator ends its home's sessions. Invented relays still swell the lanes' budgets.
