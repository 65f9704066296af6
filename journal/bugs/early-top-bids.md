# The stream can show a top bid before a proposer would get it (open)

**Found** while the mutant of `TestNoTopBidIsShownBeforeADatedRequestWouldGetIt` was being given later news, since it had survived a change of the dice.

That story delays messages about bids at random. Each cell has the seeds, of eight, in which the stream showed a bid while a request dated then got a lower one.

| Longest delay | 70% of messages | All of them |
|---|---|---|
| 170 ms | 0 | 0 |
| 190 ms | 0 | 1 |
| 210 ms | 2 | 1 |
| 250 ms | 2 | Not run |

Up to 6% of a run's top bids were early. Proposers' answers broke no rule. Bid-to-everywhere is read from this stream, so runs on starved machines may flatter it.

**Cause.** `mayWinOnlyLater` stops holding a leader back once the last one is past its deadline, but that is not all of it. Two changes were tried on 16 runs with delays of 210 and 250 ms, of which 3 showed the bug.
Showing only the bid that is past its deadline left 3, and ignoring deadlines left 3 and broke one of the story's own runs. So `MayBePassed` also guesses wrongly when no word has come yet. Waiting for proof would end that, and delay every top bid.

The story gained the case of 170 ms, in which its mutant fails four seeds of eight. Its other cases are unchanged. `TestNoTopBidIsShownEarlyThoughNewsIsVeryLate` has 250 ms, and is expected to fail.
