# W5: an invalid block got 503 (fixed)

**How it showed.** A simulator said `gas limit reached`, or gave -32602 for a wrong block number. The builder got 503, which tells it to send the block again.

**Cause.** Only a list of known phrases counted as a verdict.

**Fix.** Adding the two phrases would have left every other one. reth (f14d6ab233, `crates/rpc/rpc/src/validation.rs`) gives -32602 to every fault of a block and -32603 to its own, so that code is now a verdict whatever its words.
The first guess, that the code is enough, was wrong: the JSON-RPC layer gives it to a call that it cannot parse, and reth to a block that is ahead of its clock or of a fork that it does not know. Those stay 503, since a builder gives up the slot on a verdict.
geth has one code for everything, so its list gained the block errors of go-ethereum 1.17.10 that it lacked.

**Test.** New rows in `TestOnlyACleanAnswerPassesAndOnlyAKnownVerdictFails`, which failed before the fix.
