# A test of a stranger's junk counted gossip

**Found by** CI. `TestOnlyAListedBuildersPayloadTravelsUnchecked` saw 201,471 bytes leave a relay, against a limit of 200,000, while the relay refused a stranger's 2 MB.

**Cause.** The test counted every byte between regions, for however long the refusal took. An idle relay of that network sends 55 KB a second, or 110 while its control packets carry parity.
In 92 runs the count was 47,000 to 122,000, and the highest came with the longest wait, of 1.7 s. A log of each message in one run showed no bulk in that time. The failure itself did not come again, so a longer wait is the likely cause and not a proved one.
The code gives a stranger's bid no holders until it has passed.

**Fix.** The test was wrong, since its figure grew with time. It now reads `bulk_bytes_queued`, which has no gossip in it, and allows half as much. `TestBlobsSentAheadAreCopiedBeforeAnyBidAndStillChecked` reads that too: gossip alone would have met its count in a few seconds.
A second reader (a model) saw that bulk alone does not show that bytes left the region, so the two checks that something was sent need both counts.

**Test.** With strangers' bids launched as members' are, the new test fails.
