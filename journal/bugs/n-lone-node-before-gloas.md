# Before Gloas, one node without peers lost the slot

**Found by** a tester of the clients (a model). It is the sibling of [D2](d2-lone-node.md), which was fixed only for Gloas.

**How it showed.** A relay's only node had lost its peers, and answered 200 to a block that the proposer had sent to that relay alone. The proposer got 202 and the block was listed as delivered.
No other node was sent it, in three slots out of three.

**Cause.** The first 200 ended the publication. The other voters had the payload and the news, but not the signed block.

**Fix.** The publisher sends the blinded block to every voter. Each looks for it at its own nodes, and publishes it once if none has it after 500 ms, or when blocks become late.
It starts no such attempt once attestations are due, since the payload may still be secret. The proposer waits for none of this. No message is new.

**Tests.** The simulator's story `TestABlockThatANodeWithoutPeersAcceptsStillReachesTheChain` fails without it. `spread_test.go` has the limits.
On running relays the tester's case now gets the block to all three nodes, each sent it once. In its control only one node is sent it, as before.

**Failed attempts.** None. Always asking a peer in the first round was considered, but it sends a payload across regions for every block.

**Cost.** One blinded block to each voter from each relay that publishes before it hears of another, and a look every 100 ms at a voter's nodes until the block is there, for 500 ms at most.
A node that is slower than that is sent the block once.

**N31.** A relay did not know which of its nodes had the block, so a node without peers that every voter listed could still hide it. Such a node now counts as down, and a voter gives
the block to its nodes unless all of them have it. The simulator's story is `TestABlockReachesTheChainThoughEveryVoterListsTheNodeWithoutPeers`.
