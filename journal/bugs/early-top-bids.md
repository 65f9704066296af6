# The stream could show a top bid before a proposer would get it (fixed)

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

The story gained the case of 170 ms, in which its mutant fails four seeds of eight. Its other cases are unchanged. `TestNoTopBidIsShownEarlyThoughNewsIsVeryLate` has 250 ms.

That story passed only by luck. With other dice it failed seven times in eight, at 150 ms too.

## The fix

A relay shows a better bid once a quorum's words show that it has won a date (`visibility/top.go`). The guess, `MayBePassed`, is gone. If words stop, the bid is shown 395 ms after its deadline, by when the relay serves no lower one.

Words were pushed only near a slot's start, and a proof by polls alone would be tens of milliseconds late. Three things make it quick.

- A voter hands its word over once after each new echo, and the regions that count on it are told. If its own is not, it tries the next two tellers.
- A voter whose words are 7.5 ms overdue asks one neighbour, once.
- A relay that shows a bid pushes its words to its followers, who each have two sources. A feed in place of that left them 28 ms behind a stalled feeder.

A bid can also win a date and lose later ones, since an echo falls at a voter that lacks the receipts. A word may be 60 ms behind the clock when a date lapses, so the fall may come from 90 ms after the date.
A bid that was stored over 60 ms late is therefore held from then until words reach the present, or the lapse. That is a judgement from this relay's own receipts: voters that alone lack them for 150 ms can still undo a bid that has won.

| Rule | Dice with an early bid | Fewest shown in a run |
|---|---|---|
| The guess | 7 of 8 | Over 100 |
| Words must reach the present while they are pushed | 1 of 8, by the way out for stopped words or a fall, which was not traced | 44 |
| Any date that words prove | 13 bids in 3 dice | 171 |
| And not across a lapse | 6 of 12 | 116 |
| And not from 60 ms before it | 0 of 15 | 61 |
| **The same, only for a bid that was stored late** | 0 of 12 | 69 |

The second rule starves the stream whenever words lag, and so does the fifth in a burst.

## What it costs

`simulate kestrel --scenario osprey --slots 2`, bid-to-everywhere in ms. The first two rows are of the fifth rule.

| Machines | Before, p50 / p99 | After | A dated header's wait before, p50 |
|---|---|---|---|
| `--fast` | 154 / 196 | 160 / 202 | 5 |
| `--fast --tenants` | 222 / 356 | 233 / 357 | 6 |
| `--tenants`, seeds 2 to 4 | 406 / 678; 484 / 1,083; 393 / 832 | 573 / 1,116; 645 / 1,011; 446 / 961 | 104; 56; 63 |

So earlier figures flattered the network, by about the time that a proposer waits for proof. On small stalled machines the loss is larger than that wait. Words are not pushed there, for want of CPU, and the hold for late bids adds to it.
An earlier form took 163 / 219 in the first row: its pull did not wait for proof and was not sent during pushes, and followers needed the newest words. Leaving the pull out on stalled machines changed nothing clear.

## The tests

Both stories pass, and the second is no longer expected to fail. The first demanded that a run with late news show over 200 or 100 bids, to prove that it had tested something. Fewer bids win than were shown, so that is now 40.
It also demands that every relay end on the bid that a proposer gets. A mutant takes out the proof. The hold has a unit test, since the stories catch its loss with only about half of all dice.
