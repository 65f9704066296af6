# Many builders' unsellable stake can swamp their own region's simulator (open, as Y20)

**Found by** seeds 10000007007 and 10000007011 at 0f914e76, under `best-sold`. The second also fails at 2175d33c. Seeds 10000009033 and 10000009043, at d0c2a32e, have the same load and symptoms.

**How it showed.** Forty listed builders raised stake that only their own region's simulator passed, 50 times a second. Sound bids at the same relay were staged at once, but one took 1.9 s to be found valid, and another got "the block simulator is busy". Proposers were served a sound bid that was over 2 s old. No answer was wrong.

**Cause,** from the second seed's trace. The sound bids are the lowest, and wait for a simulator that is full of higher ones which it passes. [The ration](refused-stake-fills-simulators.md) guards only the simulators that refuse those blocks.

**Why it stays.** No fix has been tried. Sending builders in doubt to the simulator's lesser lane was [rejected before](dates-1-unseconded-bids-keep-others-out.md), since all of them would go there when every second opinion is late.

**Test.** `TestManyBuildersUnsellableStakeLeavesRoomAtItsOwnSimulator` is expected to fail, and did with eight sets of dice of eight.
