# Writing down each slot

**Problem.** Each voter kept rows for its own bids, so a list was whole only if the voters could show afterwards that they had lost nothing. That took tenures of two kinds, mending, and two bookmarks that were passed between voters.
A31, A32 and A34 were each a case in which the rows existed and the proof did not.

**Decision.** A voter closes each slot a few seconds after it ends, and stores the rows and the proof together at every voter. [The manual](../docs/dev/slot-records.md) has the rules.

| Option | Why not |
|---|---|
| Let `standing` alone prove a record whole, as the design proposed | It takes all voters' copies for everything once a quorum is wiped, so a short list could pass. A proof in the sheet needs one copy. Facts do rest on `standing` |
| One record that lists the whole slots | A copy could have that record and lack a slot's rows |
| Each voter writes its own rows | 35 writes a slot to 35 voters, and a dead voter's slot would never be closed |
| One sheet for bids and facts | Each fact would rewrite 60 KB at every voter |
| Followers keep the table too | 70 GB a year at each, and a push of 60 KB to 1,000 relays each slot |
| An index entry with the whole row for each filter, as before | 1 to 2 KB a bid, now at every voter. The index names only slots, and a bid takes 129 bytes |
| Close a slot by the clock alone | A stalled disk could complete a quorum afterwards. So a voter gives no receipt for a slot that it has settled |
| The table's usual comparison | It reads and hashes a bucket's records, which is 40 MB after a year. Digests are stored instead |

**Costs.**

- A bid that takes over 4 s past its slot's close to reach the disks is refused. Its auction was over.
- `tollgate backup` waits 4 s, so that the slots which had closed have their records.
- A slot that cannot be closed holds retention back until 5% of the disk is free.
- A builder's read-back of an unknown bid says `expired` once any voter has deleted its slot. It used to take a quorum.
- The package is no shorter. Tenures still have to be read, and the table, its index and the closing are new.

**Measured.** `BenchmarkStoringASlot` took 3.7 ms and 129 bytes a bid, for 200 bids a slot, on a busy machine. An idle voter's CPU and the import of a year of rows were not measured.

**Wrong guesses.** A first version trusted v0.6.0's tenures as they stood, and listed three slots that v0.6.1 refuses after a period is lengthened. It also made rows afresh from a backup's bids, which changed the fee recipient that v0.6.0 had stored. `TestTheDataOfReleasesOpensWhole` found both.
