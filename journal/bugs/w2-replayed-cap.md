# W2: a replayed auth raised a proposer's cap (fixed)

**How it showed.** A proposer set a payment cap of 0. Anyone who had seen its auth could send it again with the greatest cap. A direct bid then beat the staked one, and the proposer counted it as worth nothing.

**Cause.** The auth does not sign the cap, and rival caps merged by taking the greatest.

**Fix.** The first must stand, as the specification says, but a merge has no order. Rivals now settle by single-decree Paxos over the tables' merge (`records/choice`).
The same rule settles rival preferences (C16), and registrations with one timestamp (T7). Taking the least cap would only have moved the attack to proposers who want a high one.

**Tests.** `TestTheFirstCapStandsAndLaterOnesAreIgnored`, `TestAFloodOfRivalCapsEndsWithOneThatNeverChanges` and `TestEveryOrderOfTwoRivalsWritesEndsWithOneValue`.

**Cost.** Preferences move to format 2, and registrations to 3. A proposer that sends no cap leaves the first place to whoever has seen its auth.
