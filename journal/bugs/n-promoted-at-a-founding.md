# Followers that were promoted at a new founding let a blocked builder bid

**Found by** a tester (a model), in the code. It was then run on relays in two ways, with followers that had missed a ban.

| The last voter that survives | Before it starts | Once it has |
|---|---|---|
| Keeps its seat | 503 | 403 |
| Is demoted, against the manual | 200, for three slots | 403 |

**Cause.** Deleting `rosters.json` does put the tables in doubt. But they are whole again once every voter of the new roster has been compared, and no follower is asked.

**Fix.** If the voters that stay may lack a copy, `roster refound` refuses to give a surviving voter's seat to another relay. It takes `--voting`, as `roster next` does.
Waiting for every follower was not chosen, since one dead follower would then stop the founding.

**What is left.** A survivor can still be demoted [by hand](x8-demoted-at-a-founding.md). Start it with the rest.

**Test.** `TestANewFoundingGivesNoFollowerTheSeatOfAVoterWithTheLastCopies`.
