# 525: A member that has forgotten its votes

**How it showed.** A member lost its disk in the middle of a block, and signed another vote at the same step, because the one member that held the first was out of reach. A lock that it had relearned was also forgotten at its next start.

**Cause.** It voted once over a third of the members had answered, and kept a relearned lock only in memory. It also enforced that lock by prevoting for nothing, which helps to unlock the others.

**Fix.** In `ledger/forgot.go`. A member has *forgotten* if its file `signed` is missing or damaged, or if another member shows it a later vote of its own. That fact, and the votes and lock that it relearns, are saved. It signs nothing and answers nobody until one of these holds:

1. A quorum of the *other* members has answered, and the council is two blocks past the highest that they had. It cannot have signed there, so the lost disk was only a crash. It asks for those blocks itself.
2. The council cannot get that far without it, and *every* other member is answering, and has said what it holds of its votes.
3. It has only just been seated, or the era has only just begun.

**Tests.** `TestBugAMemberWithAnEmptyDiskSignsTwice`, `TestAMemberThatHasForgottenSitsOut` (seven members; an empty disk and an old one), and `TestSigner`, which restarts twice.
`TestForgottenVotes` and `TestForgottenVoteComesBack` demanded that it vote while a member is unheard. They now demand that it does not, and that it does once that member is back.

**Cost.** Two empty blocks. A lost disk counts as a member that is down until a quorum of the others is up: with four members, one that is down and one with a lost disk stop the council until the first returns, or the operators restore it. The member logs why.
