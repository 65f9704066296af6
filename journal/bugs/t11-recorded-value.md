# T11: a delivered row's value was below or above the signed one

**Found by** reading the code, and then shown by the tester of the core (a model), on running relays of 5c96102.

**How it showed.** The proposer signed 9 and the row said 5, when the serving relay was cut off for over 10 s. It signed 5 and the row said 9, when one relay was down.

**Cause.** A signed block has no value in it, and one block can be bid at several. The lowest report won, even if its relay could not rule out a better bid that only a silent relay knew to be valid.

**Fix.** Such a report is now an estimate, and of two estimates the higher wins. A relay remembers what it served, and raises an estimate that is below that.

Any silent relay also counted as having served the best bid, so one that had been down for days raised the row of every block that was bid again after its header.
Now it counts only if it could have. A bid is served only once a quorum has its copies, and only by a relay that is fresh. Each reply says when its sender got each copy, and when it last answered each run of each peer.
If those who reply are a quorum, and none has answered anybody else since 400 ms before the first copy, then nobody else served that bid. This uses only monotonic clocks.

Seed 300029687 of the simulator had a late recording outlast the window, after which relays had forgotten what they served. They now remember that for two slots more, and give no history once it is gone.

A row also stayed too low if a voter staged a higher bid for the block, could no longer send by the time that it proved valid, served it, and died. The survivors saw just what they would if the bid had failed its simulation.
Receipts for staged copies now only pace the scheduler. So every bid that is served is on a quorum's disks as valid, and any quorum knows of it. Gloas has since been [excepted](../scarce-simulation.md#only-the-verdict-follows).

Under faults 10 of 109 rows were still too high, because a relay that had just gone silent counted as having served the higher bid. A Gloas block states its value, so its row now takes the bid of that value.
Before Gloas the entry relay marks a bid that raises a known block's value, and a relay gives out that header only once a quorum has noted that it will (`core/delivery/offers.go`). The mark travels with the bid, so a relay need not have heard of the first value.
At first only the word that a bid is valid carried the mark. A holder that got the payload sooner served the raise with no note, and the row was too low once it went silent (seed 700147, `TestTheRecordIsTheRaiseThatADeadHolderLearnedFromItsCopy`).
Copies and the names of steps now carry it too. A step that is known only by its stamp does not, which matters only if the same bid also entered elsewhere with no mark, and no quorum heard of that.
Only the first request for such a header at each relay waits for that round trip. A note of every header would have added up to 180 ms to all of them.

**What that left.** Before Gloas the row could still be too high, in two ways. A Gloas bid that a cap has cut hides its value, and has no mark either.

1. Somebody else was served the higher header. No relay can do better. Take two runs in which both headers are asked for, as P2 allows anyone to do. In one the proposer got the higher, and in the other a stranger did, or the reply was lost.
   The signed block is the same bytes, so every relay has the same inputs and writes the same row, which is wrong in one run.
2. The two values entered at different relays, so close together that the second had not heard of the first, and some relay went silent before the record. The higher bid then has no mark, and counts as served.

A replaceable bid that lowers one block's value meets both ways, as the higher value comes first and has no mark. On [running relays](../independent-check-lanes.md) in Fulu, a block was lowered from 9 to 4, and 4 was signed.
The row said 9 if that header had been served earlier, with no fault. It also said 9, though nobody was served it, if one relay was cut off or killed.

The higher bid was valid for the very same block, so the row never says more than the block was checked to pay.

**Second fix.** An outside run under overlapping faults still had two rows of 38 too high: 34 for 31, and 12 for 10. Our guess was the second way, but the faults showed a third.
In both slots most regions had restarted, in one after the block was published. Notes were only in memory, so no quorum could rule anything out.

| Change | What it closes | Story |
|---|---|---|
| A note is a vote. It expires, is in the checkpoint, and goes to a voter that is recovering. Other gossip does not carry it | Restarts during the slot | `TestTheRecordIsTheSignedValueThoughEveryRelayHasRestarted` |
| So does the sale of a published block, which now has the value that a Gloas block states | The best received bid was recorded when every recorder had restarted | `TestTheRecordIsMadeThoughEveryRelayCrashesOnceTheBlockIsOut` |
| A bid is marked if its block ends by paying the proposer another amount, which needs no news | The second way, unless the higher bid is just what the block pays, or the block pays by its coinbase | `TestTheRecordIsTheSignedValueThoughTwoValuesEnteredAtOnce` |
| A bid whose replacement was served does not count | A block that is lowered. If a stranger got the replacement after the proposer got the original, the row is now the lower one | `TestTheRecordIsTheSignedValueThoughAHigherWasServedAndReplaced` |
| A note names the run that asked for it | A relay that restarted earlier in the slot is believed on what it did not serve | |
| A row has `value_inferred` unless the block fits only one value | No row claims what nobody can know. The simulator checks that under every fault | `TestNoRelayIsSureOfTheValueIfAStrangerWasServedAnother` |

We also had a relay announce a bid only once it was proved the winner, so that no guess is noted. The two waits in a row outlasted P2's room, and a healthy relay refused (seed 3100075), so they overlap again.
Marking every simulated bid then showed an older fault: a request with no date followed each new winner, and never had its note in time. It now keeps its bid while P2 and P7 allow.
Seed 5005267, at acadba19, was the two waits in a row as well.

A request could still be refused if a better bid landed during the note's round trip. That happened in 1 of 290 seeds with every bid marked, and to 22 of 480 requests when two regions were left, 180 ms apart.
P2 had room, but the relay could not show it. A step's deadline counts from when its relay was last fresh, which is over 200 ms earlier on that link.
Each answer to a note now says for how long its voter has had a better bid. None can have been acknowledged before some member of a quorum had it, and that needs only monotonic clocks.
That alone left 16 refusals, as the relay gave up at the deadline, just before the answers came. It now waits for them, and refuses none (`TestAWinnerIsServedThoughABetterBidLandsDuringItsNote`).
Serving at the deadline with no note was not built, since the row could then be too low.

A builder whose block pays just what it bids, as rbuilder's do, never has a mark.
The row's new mark is 1 in the field for marks, so the format is the same. An earlier release lists such a row as it does any other.

One value for each block would end the question, and delete all of this. But the manual has always let a block pay more than it bids, and P2 has an acknowledged raise served.
So the raise would have to be refused, and programs that send one would break. `TestTheRecordIsTheSignedValueThoughNothingMarksTheHigher` showed an inferred row that differs.

**Tests of the first fix.** `TestTheRecordIsNotAValueBidAfterARelayDied`, `TestTheRecordIsNotAValueBidWhileARelayRestarted`, `TestARelayGivesItsHistoryOnlyWithWhatItServed`, `TestTheRelayThatServedABetterBidRaisesAnEstimate` and `TestARecordWaitsForEveryRelayWhileABetterCopyMayBeValid`. `TestTheRecordIsTheSignedValueThoughOnlyADeadRelayKnewItToBeValid` had the cut-off relay serve the higher bid. It now signs whichever that relay serves, and fails if staged copies count.
`TestTheRecordIsTheSignedValueThoughAnotherRelayIsDown` and `TestTheRecordIsTheRaiseThatADeadRelayServed` show the two sides of the note.

On five running relays, a block that was bid again 1.5 s after a relay's death was recorded at 9 for 5, and now at 5. With the cut-off relay killed, it had served 9 and the row said 5. It now serves 5.

**Failed attempts.** Three fixes of the low case were built, and run in the simulator:

| Attempt | Result |
|---|---|
| After 10 s, record the best staged bid that nobody has withdrawn | The low case passed, but the row then had a value that the block does not pay: `TestAValueThatFailedSimulationIsNotRecordedThoughOnlyADeadRelayKnewThat` failed |
| Stage no bid for a block that the relay already knows | The row was still low when the two bids were sent within 200 ms, as the relay had not heard of the first. From 300 ms on the higher was no longer served. Every rebid would wait for its simulation before it is copied |
| Give no receipt at all for a staged copy | The low case passed, but the scheduler's window stayed full, and a flood kept an honest bid out for over 1.2 s (seed 242 of `TestFixedSeeds`) |

A fourth came with [C11's echo](c11-two-winners-for-a-date.md): a bid is then served only once a quorum has it in its registers, so the survivors can tell whether a silent relay could have known of it.
The tester's case of a block that is bid again at once after a death passed. It went when the echo was taken out.
It passed again with the second echo, which refused too many headers to be landed.

No fix is possible in the recording alone. Without an echo a voter has the higher bid from `Valid` and the receipts, which need no answer, and may serve it until it is stale.
The survivors get the same messages from a relay that was killed before that bid as from one that could only listen, and served it. They write one row for both, and it is wrong in one.
So a relay would have to be heard by a quorum before it serves the bid, and that is the echo. The note asks it only of a block's second value.

**Cost.** Every staged bid is served later, by the way to its holders and a sync: 26 to 63 ms in six simulated runs on Kestrel's links, with a simulator that takes up to 150 ms. The published figures are from before this.
A row's value can rise once, when a cut heals. A look-up's reply has one more field, which is set only if the block may have several bids, and takes about 20 bytes for each peer.

**A fifth attempt** marked every bid. `TestTheRecordIsTheSignedValueThoughNothingMarksTheHigher` then had the signed value, but `TestTheRecordIsWhatARelayServedAfterItWasLastHeard` and `TestTheRecordIsTheSignedValueThoughOnlyADeadRelayKnewItToBeValid` failed, and why was not traced.
It also leaves the first way open, so it was not kept.

**A sixth attempt** gave each block one value. An entry relay refused a value if it knew another, and a holder stored only the first that it was sent. Any two quorums of holders meet, so this adds no round trip.
One block was then bid at two values from two regions, in 20 simulated runs:

| Runs | Result |
|---|---|
| 10, with up to 400 ms between the bids | Only the first was saved, and no header was refused. But in 8 the second got `unavailable` from a healthy relay, which the simulator calls a violation |
| 10, with a better bid and a crash of every relay between them | Both were saved. Holders had the first value only in memory |

It was not kept. It would also refuse the raises that v0.6.0's manual allows.

**Third fix.** While one block may be served at two values, no relay can know which was signed (the first way, above). So there are only three choices:

| Choice | What it costs |
|---|---|
| Refuse a block's second value, durably. Not built beyond the sixth attempt | A builder could not raise or lower a block, so a worse block could win. Money would be lost for the sake of a record |
| Take both, and serve only the first that a quorum has noted. Not built | P2 and P7 then leave no header to serve, so the slot is unsold. Every header waits for a round trip |
| State no value unless it is sure. We chose this | Such a row lacks a standard field |

A row whose value is in doubt now has `likely_value` and no `value`, and a verdict's `delivered` has none. That needs no level, and mends stored rows too.
So that this is rare, a value is now sure whenever no other can have been served, by the same accounts and notes that chose the likely one. Four changes let that be relied on:

- The node learns that a header is served before the header leaves. A goroutine used to tell it, and could come after the claim.
- A staged copy carries the mark too, so a bid that only a dead relay knew to be valid can be ruled out.
- A recording that is in doubt waits its full second for every relay.
- From level 7 an estimate whose value is sure, as a Gloas block's usually is, has a mark of its own. At level 6 it has no `value`.

Seed 1003100000732 then showed an older way to be sure and wrong. Every voter was wiped after the sale, and all replied knowing only the lower value. A reply now counts only if its relay can have lost nothing (`TestNoValueIsSureIfEveryRelayMayHaveLostAnother`).
A reboot looks the same, so before Gloas a row that is first made after most voters have rebooted has no value. Of 302 blocks that were bid once in 500 seeds with faults, 15 have none, where 10 had.

The simulator now checks estimates too: no row that states a value may have another than was signed, under any fault.
`TestTheRecordOfABlockBidSeveralTimesIsTheOneSigned` shows both sides on running relays, and `TestTheValueIsStatedIfNoOtherWasServed` the sure one. `TestNoValueIsStatedIfADeadRelayMayHaveServedAnUnmarkedOne` replaces the expected failure.

**Its cost.** A proposer that polls, gets both values and signs the last used to have a row that was right by a guess. It now has none. So the control of the tester's case `known-6`, which does that, fails.
Its replacement signs either value, with the same requests. The earlier code fails it, with 9 for 5. relayscan reads a missing value as zero, and a client that requires the field cannot parse that page.
A builder that bids each block once meets this only after faults that leave no quorum to vouch for the slot.

**That went too far.** A tester (a model) saw a block that was bid once lose its value in 3 of 4 rolling upgrades, since every inferred row did. One such row spoils a page for a strict reader, which is worse than the bug.
So a value is now left out only if another is known and may have been served. That has a mark of its own, which needs level 7, and the mark for a sure estimate is gone. Every other row, old ones too, is listed as before.
The simulator demands a value for every block that was bid once.

**What that left.** At level 6 the row had the guess. So had one whose recorder cannot learn of the signed bid, because its holders are all wiped or out of reach. `TestNoOtherValueIsStatedThoughTheSignedBidIsLost` shows that.
Such a recorder sees just what it would of a block that was bid once, so the only cure is the one that was undone.

**Last fix.** That cure is back, for disks that were wiped and not for relays that only restarted: see [sales.md](../sales.md). The test above is now a plain one, and seed 255 passes.

**How much is left for a block that was bid once.** The check of its value was given up for a whole run once a quorum's disks had ever been damaged. It now goes by each block's own auction, and 1,500 seeds pass.
In those, 177 such rows had a quorum's disks damaged or gone since their auctions opened, and 5 of them never got a value. The other 2,617 all did. In the four seeds that were read (430, 1225, 1308, 1377), disks were wiped or put back within a slot of the sale.

**Why those stay.** Take two runs. In one the block is bid once. In the other it is also bid lower, stored on just that quorum, served and signed. Once those disks are destroyed, and the relay that served it has restarted, the runs are the same, so any value is wrong in one.
A note of the offer, or the slot's record, is on a quorum too, and goes with it. v0.6.1 states a value in both runs. The only cure is to refuse a block at less than it pays, which builders do on purpose.

**A restart during a refill (fixed).** Seed 1261 failed `true-record`. A new network's disks count as being refilled, and every relay crashed three times, last just after the header.
A disk vouched only for slots that opened after its refill *ended*, though it has every copy that it took since the loss. A run knew that (`KeptAll`), and a restart forgot it.

| Option | Verdict |
|---|---|
| A field in the voter's record | The store can find damage as it opens, which the record never sees. That would state a value that may be false |
| The store notes the slot in which each loss is found | It goes by one clock, which may have been put back, as in seed 255 |
| **The store keeps the run's own bound as `kept-from-<slot>`, and removes it at any loss** | Chosen. It is written before a record's save, and only by a caller that has heard of every loss so far |

A run has that bound only once every voter has answered it. So a voter that loses bids while another is dead still vouches for no slot across a restart, until its refill ends.
The simulator removes the file whenever a disk is put back. A real snapshot keeps it until a peer shows it to be one, as it keeps `whole-from`.

**A wipe between the delivery and the import (fixed).** In seed 219 of another branch, two of three voters vouched to the delivering relay. Its node imported the block a second later, and the recording began a new search, when one of them had been wiped.
The recording now takes over what the delivery's search was told (`TestWhatVotersSaidAtDeliveryStandsThoughTheyAreWipedBeforeTheImport`).

**A corrupt bid of an earlier slot (fixed).** In seed 1543, and seed 35 at dcd3dfd7, voters dropped a bid of the slot before while an auction was open, and then vouched for neither slot.
The store knows which slots a find has hit, so `Damaged` now says so. Damage to the index, or to a folder that was in doubt, still counts for every slot.

`demandValues` was not changed, and by reading it can still ask too much. It dates a wipe when it happens, and a relay knows only that it came before its next start. If that start is after the opening, and a second disk goes before the block is signed, the runs above are again the same.

Seed 250081004000, at 78d699c4, showed that. One voter of three had its disk put back two slots earlier and started 0.2 s after the opening, and a second had its own put back as the block was signed. The row had no value. The check was left as it is.

Seed 750000000032, at a2e0f282, was the same. B1 had its disk put back at 1.9 s, and started at 3.9 s, after the auction had opened. C2 had its own put back as the block was signed. The row had the right likely value, and no stated one.
