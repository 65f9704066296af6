# X12: a replay can set a cap that the proposer never sent (open)

**Found by** a reader of the project's records (a model). It is what [W2](w2-replayed-cap.md) left.

**Cause.** The builder spec has one signed auth for a slot's bid requests and its preferences, and it covers no cap. So the proposer's request and a replay are the same bytes.

**Narrowed.** A proposer that sends no cap first shows its auth when it asks for its bid. A request or stream for the slot's own time, from 500 ms before its start, now settles that there is no cap. A later one gets `too_late`.
That starts at level 7. A tester (a model) showed that v0.6.0 answers such a cap with 202.

**What remains.** Whoever sees the request on its way can be ahead of it. So can anyone who sees a request that was made earlier in the auction.

**Considered, and not built.**

- Take a cap only with a token. Every validator client that follows the spec would lose its cap.
- Close a slot's cap when its auction opens, or at a request of any time. A client that restarts in the slot before, or that a reorg has just named, would lose its cap, which is F7 again. v0.6.0 takes a cap after such a request, and so does `TestBidsOfBothKindsRankByWhatTheProposerCounts`.

No rule can refuse a replay that comes first and take the same bytes from the proposer. Only the spec can end this, by having the cap signed.

**Tests.** `TestTheAuthOfARequestForABidSetsNoCapAfterwards`, on running relays. `TestACapIsSignedByItsProposer` is expected to fail.

**Cost.** One choice by a quorum for each slot whose proposer asks and has sent no cap. No answer waits for it.
