# D10: a payload could first leave after attestations were due

**Found by** a reader of the project's records, and a tester of beacon nodes (models).

**How it showed.** A block came at 3.4 s to a relay that was cut off, and its payload went out at 4.2 s with no votes. A header served at 3 s left only half a second to
sign.

**Cause.** The last header, the last block and the last release had been chosen apart.

**Fix.** `core/auction/deadlines.go` has all three. In a 12 s slot they are 2 s, 3.5 s and 4 s, so a proposer has a second to sign and its block a second to be delivered.
In Gloas a payload needs votes from 3 s on. Shorter slots have no room for that second. They first kept the old deadlines, which let a payload leave 750 ms after attestations in a 6 s slot.
Now no payload first leaves after attestations are due, whatever the length. Before Gloas, in a slot under 12 s, a block for one of the last headers so has under a second to get through a fault.
Ending headers at 0.5 s in 6 s slots would mend that, and was tried: it refused proposers that two stories serve, and no public chain will have short slots before Gloas.

**Tests.** `TestNoPayloadFirstLeavesOnceAttestationsAreDue`, `TestAServedHeaderLeavesTimeToSignAndToDeliver` and `TestAProposerIsLeftATwelfthOfTheSlotToSign`.

**Failed attempts.** Stopping headers earlier in short slots too left the 4 s scenarios no time for their settled round of headers. Two others were judged on paper.
Headers until 2.5 s would break the promised second for a header that was served. Refusing blocks after 3 s would lose slots and protect nothing.

**Cost.** Before Gloas proposers must ask by 2 s, not 3 s. A block that comes between 3 s and 3.5 s has less than a second to get through a fault.

A tester (a model) saw a paused relay say "sent too late" of a block that was sent in time. The refusal was right, and its words now say only that no relay read the block in time.
The testers' soak can get the same refusal on cores that compilers keep busy. It waits for a killed relay to exit before it sends the block, and that took up to 6.6 s.
