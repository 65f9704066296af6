# An independent check of agreement beside the copy

A model that wrote none of [the design](beside-the-copy.md) ran unchanged relays as separate processes, in Gloas, with mock nodes and a checker that is not the lab's.
There were 25 runs of 5 to 11 relays, on even, lopsided, jittery and 250 ms links. Most had v0.6.1 beside them on the same seed.

- **Random faults** overlapped under ten builders, with dated, undated, delayed and streamed requests. Some named a `headerMargin`, or came from Nimbus.
- **Aimed faults** killed, froze, cut off, muted or slowed an entry's region 10 to 170 ms after a bid. The rest were asked for a date every 25 ms. A header was then signed with the fault in force.

## What held

Of 142,624 answers none was stale or replaced, and none of 22,332 rounds had two winners. All 8,466 stored bids were read back.
Of 387 sales, 384 got their envelope within 1 s. The other three had no steady quorum, or an invalid block.

## What was worse than v0.6.1

| | v0.6.1 | The new design | After its mending (88c6ac60) |
|---|---|---|---|
| Cuts of one region in five, on jittery links, after which all four others refused some date | 1 of 79 | 16 of 189 | 1 of 68 |
| Top bids shown before the same relay served them by date, in one run with slow and lossy links | 8, by up to 32 ms | 54, by up to 73 ms | 6, by up to 36 ms |
| Rounds that no relay answered, under random faults on links of up to 250 ms, in two runs | 3 of 676, 13 of 665 | 18 of 654, 27 of 670 | Not run |
| The same with no faults | 2 of 708 | 4 of 711 | Not run |

The first is [R13](bugs/r13-tied-words.md), without a bare quorum. The third was not traced. "May have been replaced" was 18 and 20 of its refusals, against 0 and 2, and no more slots went unsold.
The machine was shared, so these counts are rough.

## Not settled

- Three runs broke a rule while their cores were starved. One run of random faults charged two streams with P3, in a slot in which v0.6.1 with no faults was refusing too. Its seed did not do so again.
  The devnet's `flapping` and `slow-region` were void and broke rules of time. Both passed on free cores, with a later build.
- `tollgate devnet --relay` cannot run v0.6.1 in a scenario with no change-over: that release does not know the roster's `format`. The devnet now says so, and names the scenario that can.
- Not played: bursts of large bids, wrong clocks, standbys on purpose, and aimed faults in Fulu or with several voters in a region.
