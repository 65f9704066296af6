# K22: a kept folder brought an abandoned change back through a wiped voter

A tester (a model) found it on running relays, after [the fix for kept folders](n-joiner-after-a-rollback.md).

**How it showed.** Three voters went back to their backups, and ignored a relay that had kept its folder. One of them then got an empty disk. Within 6 s all ran the abandoned roster. A voter on v0.6.0 did the same.

**Cause.** Such a voter has no record of the slots that its roster has served, so it believes the kept folder. The two are a quorum of the abandoned roster, and the rest give way.

**Fix.** A voter that has yet to earn back its vote says so with its chain, from level 7. Relays give way only to a quorum of peers that can vote.
For 2 s after its start a relay also believes in no later file while the other voters could be a quorum that serves its own. By then it has heard them, and knows the slots that they have served.

| Option | Verdict |
|---|---|
| Give way only to relays that say they are steady | That takes `replace_after`. With a voter on v0.6.0 both rosters would serve meanwhile |
| Only the wait | It helps only while the quorum is in reach |
| The wait for moves of seats too | Built. Wiped voters learned of a move late, and `TestRebuiltVotersLearnAtOnceThatTheirSeatsHaveMoved` failed |
| Tell peers which slots the roster has served | Not needed. A relay that can hear a quorum works them out |

**What is left.** A wiped voter that hears only the kept folder goes astray with it. The rest ignore and name both. A voter on v0.6.0 still believes the folder and can vote, so the two really are a quorum, and are followed.

**Tests.** `TestAKeptFolderAndAWipedVoterBringNoHandoverBack` and `TestNobodyFollowsAWipedVoterThatHeardOnlyAKeptFolder` each catch a mutant. The tester's `kept-folder-wipe` passes on running relays.

**Cost.** A relay that has missed a new file may learn of it up to 2 s later, if most of its old roster's other voters are gone.

**The rest ended** with level 6, at which a voter could not say that it had no vote: see [one protocol](../one-protocol.md).
