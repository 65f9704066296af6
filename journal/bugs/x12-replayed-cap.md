# X12: a replay can set a cap that the proposer never sent (open)

**Found by** a reader of the project's records (a model). It is what [W2](w2-replayed-cap.md) left.

**Cause.** The builder spec has one signed auth for a slot's bid requests and its preferences, and it covers no cap. So the proposer's request and a replay are the same bytes.

**Considered, and not built.**

- Take a cap only with a token. Every validator client that follows the spec would lose its cap.
- Close a slot's cap when its auction opens, since only a bid request shows the auth of a proposer that sent none. A client that restarts in the slot before, or that a reorg has just named, would lose its cap, which is F7 again.
- Close it at the first bid request. Whoever sees that request on its way is ahead of it.

**Test.** `TestACapIsSignedByItsProposer` is expected to fail.
