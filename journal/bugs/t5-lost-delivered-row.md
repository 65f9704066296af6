# T5: a delivered block's row was lost for good

**Found by** the testers of the core and of storage (models), on running relays of 5c96102.

**How it showed.** `proposer_payload_delivered` had no row for a delivered block after a rolling restart, after one crash, after a follower's short cut, and after full disks.

**Cause.** The publishing relay took up to 10 s to learn which bid had been signed, and meanwhile only its memory had the block. It then tried to write the row once, and nobody pulled from a follower.

**Fix.** As soon as a block is broadcast, the relay writes a notice to a quorum. The proposer's answer waits for that until 500 ms after the request was sent. If no row replaces the notice in 11 s, the voters record the best bid that was received for the block. A row that fails is tried every second, and may use half of the disk's reserve. A follower hands on what a voter lacks.

**Test.** `TestVotersRecordABlockWhosePublisherDied`, `TestARowThatNoQuorumTookIsSentAgain` and `TestAFollowerHandsOnWhatAVoterLacks`.

**Failed attempts.** Writing the best known bid at once as an ordinary row was rejected on paper: the lowest row wins, so a relay that had not heard of the signed bid would have fixed a wrong value for good.

**Cost.** An answer to a signed block can take one more round trip to most regions. On the v1 endpoint that overlaps the head start.
