# Restored voters denied a bid of a roster that they had forgotten

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** Three voters were restored from backups older than a roster change, and started before the two voters that it had added. They rightly waited for an operator.
But meanwhile an acknowledged bid that a newcomer held got a final `unknown_bid`, and `builder_blocks_received` gave `200 []`.

**Cause.** Both paths took the word of every voter of the roster for proof, while that roster was itself in doubt.

**Fix.** A voter that has yet to recover says so in both replies, and then denies nothing.

**Tests.** `TestVotersThatMayHaveForgottenARosterDenyNoBid`, a story of the simulator, and `TestRestoredVotersThatMayHaveForgottenARosterDoNotAnswerForIt` failed before the fix.
`TestVotersThatMissedARecoveryProbeGiveAProposerNoDenial` expected a denial from such voters. Its operator now lets them go on first, and its two demands are as they were.

**Failed attempts.** None.

**Cost.** While any voter is recovering, a bid that never existed gets `unavailable` and not `unknown_bid`.
