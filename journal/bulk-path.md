# The cost of moving a large bid

## The problem

On full blocks a voter spent 22% of its CPU in system calls and 14% in the courier. With 10,000 transactions the courier took 39 to 51%, and a payload took 2.4 s (R8).
The driver also took the courier's lock under its own, so votes and headers waited behind bulk work.

## What each change gains

| Change | Measure | Before | After |
|---|---|---|---|
| Runs of four packets between regions | `BenchmarkBulk` at 0.5% loss, CPU ms a MB with the shaper, three alternating runs | 12.9, 12.0, 12.9 | 5.7, 6.1, 5.7 |
| An assembly counts its missing pieces down, where every chunk had all of them looked up | `BenchmarkManifestsAheadOfTheirPieces`, ms | 3,647 | 142 |
| An envelope's payload is copied once, not four times | `BenchmarkAccessList/envelope` at 2.7 MB, ms | 13.0 | 9.1 |
| The driver queues its work for the courier | Not measured by itself | | |
| The bulk queue is searched for expired messages every 5 ms, not for each burst | It was 7% of an overloaded relay's profile. Not measured after | | |

Together, without the envelope: `many-transactions` at 60 bids a second, with five relays and the load on four cores, had a median of 1,908 ms before and 736 after. Both runs were short of CPU, and void.

## Parity for runs

A full queue on the sending machine drops a run whole, which is why packets for other regions used to go one at a time.

| Option | Verdict |
|---|---|
| Treat every loss as a run's | By arithmetic, 12 parity packets for a chunk of 48, against 4 or 5. That is 15% more bytes on links that lose packets singly |
| No run longer than its block's parity | Free, and makes any one lost run good. With 1% of runs dropped, the 195th message needed a round trip |
| That, and further parity counted in runs once the receiver reports gaps of a run's length | Chosen. None of 970 messages needed one |

## Not done

One goroutine still decrypts, assembles and hashes all bulk traffic. It moved 226 MB a second in `BenchmarkBulk`, which leaves out the courier, and a relay with two cores has no other core to spare.
