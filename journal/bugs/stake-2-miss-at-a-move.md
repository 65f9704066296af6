# stake 2: a payload that is missed at a move does not stop the stake (fixed)

**Found by** a tester (a model). On running relays, the old builder missed a payload as the members moved to a spare. Relays that had restarted, or had joined, bid stake in the next slot.

**Cause.** A block counted as the old builder's only if this process had seen that builder agreed in that very slot.

**Fix.** Audits judge each block by [the stake's history](../stake-history.md), which a relay fetches from a quorum before its first audit.

**Cost.** A relay that has just started reads the stake only once it has compared that table with a quorum.

**Test.** `TestTheOldBuildersMissStopsARelayThatNeverKnewIt`, and the simulator's `TestAMoveToAnotherBuilderLosesNoMissAndNoTakings`.
