# K11: a voter that missed a change was taken for an empty disk

**Found by** testers of roster changes and of repair (models), on running relays of 5c96102.

**How it showed.** A voter was away during a change or a move of seats, or restarted with a new key. Another voter died. The quorum that was left had intact disks, but refused everything, since the first waited to hear from every voter.

**Cause.** Being a witness was recorded for each roster, and a roster that was taken up late began with an empty record.

**Fix.** A folder has an heir once a quorum has shown, during its life, that no later roster had taken over. The heir starts as a witness under each later roster, and passes to a new id of the same name. Any doubt about the folder ends that, and so does dropping a candidate that the relay could have voted under.

**Tests.** `TestAVoterThatMissedAChangeMakesUpAQuorum` and `TestAVoterThatMissedAMoveOfSeatsMakesUpAQuorum` fail without the fix. The simulator's new check `true-witness` fails a voter that takes itself for new to a roster in force under which it had saved a slot on any disk. It held in 3,000 seeds with a change, where it judged 20,762 records, and in 300 with moving seats. It catches the mutant "a wiped folder has no heir". `TestOnlyAFolderWithAnHeirMakesAWitnessUnderAMissedRoster` covers the dropped candidate, and `TestACopyOfAFolderHasNoHeir` the copy.

**Failed attempts.** The check first also counted slots saved under a candidate before it took over, and failed 241 of those seeds. No vote is cast under a roster before then, so the check was wrong. Later 3 of 3,000 ordinary seeds broke `progress`: a voter that learnt from a peer that it ran on a snapshot saved its record without the heir, but still as a witness. It now saves both doubts.

**Cost.** `voter.json` has one more field. An unmarked snapshot from before a change now passes for a witness under the new roster too, unless a voter in reach has heard from it there. That is the limit which already held within one roster: see [K15](k15-revived-roster.md).
