# One node's word ended the search for a rival block

**Found by** a tester of delivery (a model).

**How it showed.** A proposer made two blocks public, and the winner took 0.4 ETH of stake with no envelope. Nobody was reported in two cases:

- Only each relay's second node listed the loser.
- The one node that held the loser had it as its head, and had no peers for two slots.

**Cause.** `GuardStake` took the first node's answer as final, and forgot the block. It did not ask whether that node had seen the next block.

**Fix.** Each node is asked by itself, and is sent the report if its own chain calls for one. A node is asked only once its head is past the slot, and until its head is four slots past, which also covers a short reorg.
Blocks are kept for the two epochs in which a report counts, at most eight for a slot. A report still takes two different blocks of one slot and one proposer.

On running relays the first case now gives six reports, one to each node, and the second gives one. A proposer with one block, and one whose rival was another validator's, got none.

**Tests.** `TestNoOneNodeSettlesThatNoReportIsDue`. The mock of `TestAProposerIsReportedOnlyIfItsSecondBlockTakesTheStake` now serves a head. The simulator does not run this package.

**Failed attempts.** None.

**Cost.** Every node is asked about each Gloas slot about five times, where one was asked once. A relay keeps two epochs of beacon blocks, without payloads. Nothing changes on a bid's path.
