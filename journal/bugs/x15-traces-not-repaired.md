# X15: traces are lost within their period once a quorum has been replaced

**Found** by a model, in the records, and then shown on running relays. After wipes in turn, each with `REPAIR` at 0, slots got 410 within `trace_retention`.

**Cause.** Repair restored a row only with its bid.

**Fix.** Once the loss of one more region's disks would end a slot's list, each voter with no tenure of it fetches the whole list and earns one (`records/ledger/mend.go`). `REPAIR` counts that. The wire is unchanged.

| Option | Result, by reasoning |
|---|---|
| Take only the rows that are short of a quorum | Wrong. Rows then move between voters, and one that is restored from an older backup vouches without those that it was given |
| Mend after every wipe or move of seats | 35 voters would each read a year's rows for one dead voter |
| Whole lists, once the margin is down to one region | Chosen |

`internal/lab/aging` found two more ways to a 410, in 6 of its first 60 seeds. A full disk wrote no rows for its last bids, and deleted each slot before its audit could end, which counted as a loss.
On running relays, a slot that expired during a change of roster was in nobody's tenure. All three are fixed.
The first version also let `REPAIR` reach 0 before the other voters could say what they had, which lost a slot or two in quick changes of roster.
A tester found that it counted on a dead voter's disk (`TestMendingDoesNotCountOnASilentDisk`).

**Tests.** `TestTracesOutliveWipesInTurn`, `TestListsOfSeveralPagesAreMendedWhole`, `TestPartOfAListEarnsNoTenure`, `TestATenureCoversItsRostersLastSlots` and those seeds.

**Cost.** A mended voter has all of those slots' rows: 1.5 times its share among three voters, and three times among 35. It stops with 5% of its disk free.
It fetches 500 rows for each round trip, so a busy year takes days. Nothing scrubs the archive, and an unseated relay's own archive is out of reach.

Voters of v0.6.0 mend nothing, and wipes of two in turn still ended traces with `REPAIR` at 0. An upgraded voter now counts a frail list that one of them lacks, until that one is upgraded (`TestRepairIsPendingWhileAVoterOfV060LacksAFrailList`).
It looks once a slot, so two wipes within a slot can pass it by.
