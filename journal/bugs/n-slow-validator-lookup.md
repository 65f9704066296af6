# A slow beacon node never let a large batch register

**Found by** a tester (a model) in the code, and then by a tester of the clients (a model) on running relays of 3726ff9.

**How it showed.** A node that needed 4 ms a key could not answer for 2,048 within a request's 5 s. The batch got `unavailable`, and so did each retry.

**Cause.** Every try asked for as many keys.

**Fix.** After a request that ran out of time, the node is asked for an eighth as many keys at once, down to 32.

**Tests.** `TestASlowNodeIsAskedForFewerKeysAtATime`, which failed before the fix, and `TestANodeThatNeverAnswersForKeysIsGivenUp`.

**Failed attempts.** None.

**Cost.** Such a node costs 5 s more for each 2,048 new keys. One that is hung is given up after 15 s for each, and not 5 s. Other nodes are still asked after 250 ms.
