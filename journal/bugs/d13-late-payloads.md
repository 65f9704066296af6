# D13: a payload is late or missing in some faults (a limit)

**Found by** a reader of the project's records (a model).

**How it showed.** With only Grandine nodes, no relay delivers once the publisher has died. Under loss, by a detour or during a roster change, delivery can take over a
second. One relay once logged a missing envelope that others delivered.

**Cause.** Grandine holds blocks that it has not broadcast, so its holding one proves nothing. Lost packets can defeat any fixed number of tries. The missing envelope was
never explained.

**Fix.** Before Gloas, if the relay or any voter has only Grandine, no header is served unless two voters have another client that works.
One was enough at first, until a tester (a model) killed that one as it published, and all 20 requests to the others got 503. Voters with only Grandine say so with an ability, `Unvouching`, which relays of v0.6.0 neither set nor read.
A node with `unsafe_publishing` does not count as Grandine, since a test chain may have no other. Once a header is signed, no fix is possible for the first two.

- Grandine: take two runs in which relay a gives a block to a Grandine node that relay b also uses, and dies before it tells anyone the answer. In the first the node broadcasts the block. In the second it has seen a rival, so it imports the block
  and withholds it. In both, b finds the block there, executed, and may get 202 for a duplicate. P4 demands the payload in the first, and P6 forbids it in the second. Only votes part them, and those come at 4 s.
  A relay cannot tell that a node is its alone. Relays could compare their nodes' peer IDs, which was not built: a balancer hides which node answers, and another relay network may have the same payload and use the same node.
- Loss: take a run in which every packet of one relay is lost for a second. That has some chance at any rate of loss, and the relay cannot tell it from being cut off, when the brief demands a refusal.

[D2](d2-lone-node.md) and [D8](d8-inherited-deadline.md) each removed a way to miss an envelope, but neither was shown to be that one.
No protocol can bound its time over links that may lose any packet.

The other two could not be shown. In the simulator, 2,439 deliveries during roster changes with no fault all took under a second, so its checker no longer excuses those.
It still excuses a change amid faults, because it counts quorums under one roster only. With a region cut down to one link, before or during the delivery, 140 cases took at
most 720 ms. An envelope that a tester once saw 2.6 s late did not recur in 80 slots of faults on running relays.

With 1% or 3% of messages lost whole, one or three voters a region, and up to two regions killed as the block came, 1,200 simulated deliveries took at most 710 ms. P4 now states 3%.
`TestAPayloadArrivesInASecondWithThreePercentLossAndTwoRegionsDead` has ten such runs. On five running relays with 3% loss, the slowest in 12 slots took 692 ms in Fulu, and 490 ms in Gloas.

**Tests.** `TestABlockWhosePublisherDiesIsDeliveredThoughNoNodeVouchesForIt` and `TestAPayloadArrivesInASecondThoughMostPacketsAreLost` are expected to fail.
`TestNoHeaderIsServedWhileAQuorumHasNoNodeToVouch` fails without the fix. `TestAPayloadArrivesInASecondInEveryRegionThoughOnePacketInAHundredIsLost`, `TestARegionDeliversInASecondThroughItsOnlyLink` and `TestFixedSeeds` pass.

**Failed attempts.** Taking a block's votes as proof was judged on paper. They come at 4 s, when a payload is of no more use to the proposer.

**Cost.** A network that has Grandine at all but one of its voters sells nothing before Gloas. So two fault tests now have two relays with another client, whose nodes cannot help them:
`TestOnlyAPublishedBlockIsRevealedAndNoneIsCalledRejected`, and the case `grandine-forgotten`.
In that case's copy all three relays use the Grandine node, and the first and third also have one that answers every block with 503. It has the same fault and assertion, and also demands that the fault happened.
It passes at c3ed6385, and fails on a build that trusts a node whose version is unknown.

**Two vouchers were not enough.** A tester (a model) put them in one region, and cut that off as it published. The rest answered 503. No header is now served while any quorum lacks a voucher.

**That rule stopped too much.** It counted a voter with no node as one with Grandine. A tester (a model) stopped one Lighthouse node of two, beside one Grandine, and every header was refused, though no minority of nodes may stop the network.
Such voters now count only once no quorum has working nodes. A new row of `TestNoHeaderIsSignedThatCannotBeDelivered` failed before. The cost is that the limit's second failure may again come before the header.
