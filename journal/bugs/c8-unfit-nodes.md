# C8: a node that was syncing, dead or on another chain had a say

**Found by** three testers, of real clients, of delivery and of the chain's leads (models).

**How it showed.** Active validators got a final `wrong_proposer` from a syncing or foreign spare node's empty answer. Two dead nodes' specs outvoted the live one's, and
the relay missed a fork. One repeated key failed a whole batch at a node that refuses repeats.

**Cause.** Look-ups went to every configured node and took the first answer. A spec counted however old it was. Keys were passed on as they came.

**Fix.** No look-up goes to a node that was last found syncing or foreign, and it gives no duties. An answer that a key is unknown is believed only after the node's chain
and sync are checked again. A spec counts for two slots. Repeats are removed.

**Tests.** `TestOnlyANodeInSyncOnOurChainSaysThatAKeyIsNoValidators`, `TestDeadNodesDoNotOutvoteALiveOnesSpec` and `TestNoKeyIsLookedUpTwiceInOneRequest`.

**Failed attempts.** None.

**Cost.** Four more requests for each batch that has an unknown key. With only a syncing node, new registrations get 503.
