# A frozen backup node delayed a payload

**Found by** a tester of the clients (a model), on running relays.

**How it showed.** A relay outside the network published the block, and this relay's working node had it after 300 ms. Its backup was frozen. The payload took 1.5 to 2.3 s, and the working node was asked once.

**Cause.** A try waited 3 s for every node, and the relay starts no second try of its own while one is under way.

**Fix.** Once a node has refused the block or given no verdict, the try ends 25 ms later if all the rest left their last probe unanswered. It then proves nothing, so it cannot lead to `block_rejected`.
A late 200 is reported by the next try. The tester's case now takes 0.71 and 0.72 s.

**Test.** `TestAFrozenNodeDoesNotDelayTheNextTryAtAnother`. The simulator gives a relay one verdict for all its nodes, so it cannot find this.

**Failed attempts.** None.

**Cost.** A frozen node is sent the block at each try. The probe takes up to 750 ms to notice a node that has just frozen.
