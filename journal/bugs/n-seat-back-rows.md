# A voter that got its seat back vouched for received bids that it lacked

**Found by** a developer (a model), in the code. It was shown in a unit test. A tester's case on running relays did not show it.

**How it showed.** With a stand-in's bids not yet repaired and another voter down, `builder_blocks_received` gave 200 without them.

**Cause.** The ledger's claim to have all its bids named only the voters, so it held again when the same voters came back.

**Fix.** The claim names the roster's first slot too.

**Test.** `TestAVoterThatGetsItsSeatBackIsRepairedAnew` failed before the fix.

**Failed attempts.** None.

**Cost.** After any roster change, queries of older received bids need every voter until the audit is over.
