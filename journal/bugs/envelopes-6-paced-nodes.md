# Nodes that took 300 ms made an envelope take 1.4 s

**Found by** a tester (a model), on running relays.

**Cause.** A node that had just taken the block was given it again, and was then asked whether it had it.

**Fix.** A node that passed the block in the last second gets its first envelope at once. One that showed the block in the last second is believed when it calls it a duplicate. The same case then took 756 ms.

**Cost.** A rival that such a node has seen since is caught by its check of the envelope, and not of the block.

**Test.** `TestAnEnvelopeTakesASlowNodeTwoRequests`.
