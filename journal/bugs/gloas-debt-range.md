# A Gloas debt shown as a range

**How it showed.** Once, on five running relays, two of which had been paused. An invalid block was bid at two values, and its debt named both, though a Gloas block states its own.

**Likely cause.** A relay that knows only the other bid claims the block at once, and the voters take a lien at that value too. A unit test shows that. The run was not repeated.

**Fix.** If no known pledge has the stated value, the claim waits for a quorum's replies.
