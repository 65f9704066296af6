# C3: after a missed slot a relay ignored its own node's reorg

**Found by** a tester of reorgs and delivery (a model).

**How it showed.** A slot was missed, and one node had announced the next. All nodes then replaced the parent. The relays whose nodes had yet to announce served the old
one.

**Cause.** A node whose head and last announcement were both old was taken for stuck, and its word dropped. After a missed slot that is true of a sound node.

**Fix.** A connected node's word always counts.

**Tests.** `TestAReorgAbandonsAnAuctionThatOnlyPeersAnnounced`, in the row for a missed slot.

**Failed attempts.** At first such a node could doubt and not vouch. A tester (a model) showed that a quorum then refused a live parent once its one announcer died
(`TestAConnectedNodeVouchesForItsHeadAfterAMissedSlot`).

**Cost.** A node that hangs on a dead fork makes its relay refuse for up to two and a half slots, if those are missed.
