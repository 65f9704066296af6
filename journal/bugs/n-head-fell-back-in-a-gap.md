# A restarted relay served a parent that its node had dropped for that block's own parent

**Found by** a tester of the core (a model), in a random run and then at will, on running relays.

**How it showed.** While a relay was down, its node's head fell back from B to B's parent, as when an optimistic block proves invalid. One other relay's node lagged, and still vouched for B.
The restarted relay served B's header. With four regions of five in that state, all five did.

**Cause.** A block that is looked up after a gap counts as one that the node may have dropped, but a child of the head was exempt, since it may only have outrun its event.

**Fix.** The exemption is only for a child that the node calls canonical.

**Test.** `TestAChildOfTheHeadThatIsOffTheChainMayHaveBeenDroppedInAGap` failed before the fix. The simulator's heads never fall back to an ancestor, so it could not have found this.

**Failed attempts.** None.

**Cost.** In the slots of a gap, a relay calls a block abandoned if its node has imported it but not made it the head, until the node does. That was already so for a sibling of the head.
