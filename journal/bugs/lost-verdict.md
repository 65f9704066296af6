# A valid block kept its builder's collateral on hold

**How it showed.** Before Gloas, a pledged block was sold and its entry relay died with the verdict. The block was valid and on the chain, but the hold lasted until an operator lifted it.

| Option | Outcome |
|---|---|
| Take the import for proof, as in Gloas | Unsafe. A valid block's [payment can fail](d12-failed-payment.md), so one collateral could be lost in every slot |
| The publisher runs the block | It may be the relay that died |
| **Each voter that has the lien and the bid runs it** | Chosen. Storing and claiming both take a quorum, so some voter has both. Those that share a simulator share the run |

It also gives a failed payment the verdict that it lacked, so the debt is shown.

**A mistake.** The first draft ran any copy on disk with the lien's rank. A stranger can replay a trace with bad blobs, and that copy's failure would have been charged to the builder. Only the bid that was pledged is run.

**What that left.** A voter that restarted forgot which copy that was, and tries ended when the slot left the window. See [H4](h4-hold-after-restarts.md).
