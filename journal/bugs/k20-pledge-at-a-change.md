# K20: a pledged block needs the next roster's quorum

**Cause.** Once a successor is accepted, a lien must reach its voters before the block is released, or [P9 can break](p9-second-loss.md). A valid block therefore misses P4 if all of these happen in one slot:
it is pledged, a change is accepted, its entry relay dies before the verdict, and the new roster's quorum is out of reach. Only the simulator has shown it.

**What limits it.** A roster takes no pledge once it has accepted a successor, so one slot of each change is exposed.

**Next to try.** Voters stop pledging when they first want a successor, and back it only once their pledged slots are over. That would delay each move of seats by up to a slot and a half.
