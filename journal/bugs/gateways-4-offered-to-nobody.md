# gateways 4: the record lists headers that nobody was given (fixed)

**Found by** a tester (a model). On running relays the best firm bid paid its proposer, who never asked. Every relay listed it, and the audit said `best`.

**Cause.** A voter with a turn to gossip asked for the header before it saw that it was not staked, and asking recorded it.

**Fix.** It looks without recording, and records a bid once a beacon node has taken it.

**Cost.** None.

**Test.** The tester's case, on running relays. No test of the project's covers it yet.
