# D9: another validator's block claimed the slot

**Found by** testers of delivery and of beacon nodes (models).

**How it showed.** One node named a wrong proposer, or two branches had two. That validator's block closed every auction of the slot, and the real proposer got
`equivocation`.

**Cause.** There was one claim a slot, whoever had signed.

**Fix.** There is one for each slot and proposer, and it closes only that proposer's auctions. Two validators gain nothing from each other's payloads that a broadcast
block does not give anyone.

**Tests.** `TestAnotherValidatorsBlockClaimsOnlyItsOwnTurn`. The simulator now gives a slot's auctions to two validators, has the other one sign first, and has a mutant
for the rule.

**Failed attempts.** Refusing a proposer that a quorum's nodes contradict was judged on paper. It does not help when both branches are live.

**Cost.** A new wire version. One slot can have two published blocks and two delivered rows, one for each validator.
