# A late block's payload was not delivered if its publisher died (fixed)

**Found by** fresh seed 500081006041, at 78d699c4, as `P4-delivered`.

**Cause.** A relay died while its beacon node broadcast a block. The other nodes refused that block twice as they imported it, which ends a relay's rounds and leaves only its last look, 900 ms after the request.
By then the payload's deadline had passed. The import lifts that deadline, but only a new round told the paused submission so. The last look was skipped, and the proposer got an error for a public block.

**Wrong guess.** The seed has slots of 2.4 s, so it first looked like the known cost of short slots. It happens in slots of 12 s too, to a block that is signed in the last 900 ms before attestations are due.
A first story on long links passed, since rounds were still going there.

**Fix.** A paused submission takes a supported block's deadline as its pause ends, and no longer as a round starts.

**Test.** `TestALateBlockWhosePublisherDiesIsDeliveredOnceOtherNodesHaveImportedIt` failed first, and has a mutant.
