# A16: voters that were wiped together vouched for slots that they never had

**Found** by an independent tester, a model, on unchanged relays of d58c3e8c. [A7](a7-longer-retention.md) still showed if two of three disks were lost at once.

**Cause.** Two empty disks had deleted nothing, and so passed for a quorum that kept the bids.

**Fix.** That quorum must have a disk that is not newly filled, or that has learnt what it missed. The reply's `Lost` says which.

**Test.** `TestVotersThatAreWipedTogetherDoNotVouchForEachOther`.

**Failed attempt.** At first every disk counted as new after a change of roster, which spread one voter's deletions to all. A second tester found that. `TestOneVotersRetentionIsNotPassedOnToDisksThatHadThePast` has it.
