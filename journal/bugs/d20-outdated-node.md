# D20: one outdated beacon node gave a payload away

**Found by** a tester (a model) that read EIP-8560, which mainnet has had since 2027-01-07.

**How it showed.** A proposer signed a block with an attester slashing. Two relays' nodes refused it, and the third relay's had not been upgraded, and broadcast it. The proposer got the payload of a block that the chain rejects.

**Cause.** A relay asks its peers to publish when its own nodes will not, and one node's word is enough. Only forks were read from a node's spec.

| Option | Fails when | Verdict |
|---|---|---|
| Refuse every attester slashing, on any chain | A chain has no such rule, where the proposer loses a valid block | No |
| Each relay applies its own nodes' rules | The block is sent to the outdated relay | Not enough |
| Publish through no node that lacks a rule which another has | One node with a wrong key then stops every sale | No |
| Carry the rule in gossip | Never, but it adds a field to every reply and checkpoint, for a block that mainnet has had once in 28,000 slots | No |
| **Know the public chains' epochs, and ask the voters when such a block comes** | The only node with the rule is a follower's, or no voter in reach has heard from it, on a chain that is not public | Chosen |

Every block is checked as it is authenticated, whether it came from its proposer or from a node. A relay that publishes for a peer checks it again by what it knows itself.
A block with a slashing that proves valid waits up to 500 ms for a voter that is down.

**A second leak.** Voters first answered only for their own nodes. With the one upgraded voter cut off, a relay that had just restarted gave an envelope away, though its neighbour knew the rule.
Voters now also say what they have heard. That counts for the block in hand and is not kept, or a wrong rule would outlive its node. `TestARestartedRelayLearnsARuleFromThoseThatHeardIt` got 202 before.

**A wrong key costs stake.** On a chain without the rule, one node gave the key. A valid block with a slashing and the votes got no envelope, so 0.04 ETH of stake was lost and staked sales stopped.
Now a Gloas block on the chain that breaks only a rule from a node's spec is doubted, and gets its envelope once most of a committee has voted for it. So does one for which too few voters answered. A rule that is built in still refuses it.
`TestOneNodesWrongRuleWithholdsNoEnvelopeFromABlockWithTheVotes` shows that on running relays, and a story with two mutants has both sides.

**What remains.** Before Gloas a block has no votes until its payload is out, so there a wrong key still has relays refuse a valid block with a slashing. That cannot happen on the three public chains.
A later rule that this version does not know is only reported. Any key of a spec that ends in `_EPOCH` and is no fork's, count or constant is taken for one. The rule ends at Izar, which relays do not serve yet.

**Test.** `TestAnOutdatedBeaconNodeGivesNoPayloadAway`, on running relays. With both checks taken out it got the payload.

**A later rule, since.** A node whose spec lacks a rule that is in force at a quorum's nodes is now given no block, unless that has the votes. One node's wrong key thus stops nothing. It costs that relay's proposers a crossing to a peer's node.
`TestANodeThatLacksARuleOfTheQuorumsIsGivenNoPayload` shows it on running relays. A rule that only a minority has is still only reported.
