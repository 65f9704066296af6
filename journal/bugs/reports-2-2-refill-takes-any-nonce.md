# reports-2 2: the refill replaces the members' transfer, or counts it as a deposit (fixed)

**Found by** a tester (a model). On go-ethereum's chain, a transfer from the wallet was in the pool as the command started. The command either replaced it, or counted it against the day's limit.

**Cause.** Only the latest nonce was read, and no hash was kept.

**Fix.** See [the refill's new rules](../refill-by-the-chain.md). Each try's hash is noted. A pending transaction that is none of them is waited for, and a used nonce is counted unless both chains show that no try took effect.

**Cost.** A transaction of the members' that is stuck holds the refill up. One that has yet to reach the refill's node cannot be seen.

**Test.** `TestTheMembersTransactionIsNeitherReplacedNorCounted`.
