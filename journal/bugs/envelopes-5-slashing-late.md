# With a voter down, a timely block with an attester slashing was refused as late

**Found by** a tester (a model), on running relays.

**How it showed.** Sent at 3.15 s it got `too_late`, and sent at 0.5 s its payload took 1.1 s.

**Cause.** The relay waited 500 ms for every voter's rules, and only then dated the block.

**Fix.** The block is dated by when it was read. Once a quorum has answered, voters whose rules have been heard before get 250 ms. Stopping at a quorum would miss a far node that was just upgraded.

**Cost.** A rule that only one voter has just gained is missed if that voter is over 250 ms away, until the next round asks it.

**Test.** `TestAWaitForTheVotersRulesMakesNoBlockLate`.
