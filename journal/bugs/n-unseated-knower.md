# N13: a move of seats forgot a leaver that had the last copies

**Found by** a tester of the fixes to repair (a model), on running relays.

**How it showed.** As in [the late joiner's case](n-late-joiner.md), only one voter knew of a silent leaver with the last copies of some bids. That voter was then down until it lost its seat.
`REPAIR` fell to 0, and 14 of 14 bids got `unknown_bid`, even with the leaver running and the voter back in its seat.

**Cause.** An empty list of former rosters meant either that all were drained, or that the relay had never heard of them. Five earlier patches each gave the second kind of relay one more reason to wait, and each reason could vanish.

**Fix.** A relay's list is complete or `Untraced`, and `rosters.json` says which. An untraced relay's repair is pending, and it asks its peers for their list, with the rosters themselves.
Every member keeps one, followers too. A roster leaves a complete list only when an audit has drained it, so a shorter complete list is proof of that. See [former voters](../../docs/dev/storage.md#former-voters).
This replaces the `Awaited` and `Drained` fields of an inventory, and the special case for an empty folder. It also ends the lead that a dead peer's word could keep a voter refilling, since no such word is left.

A second hole was found by reading: a list dropped any roster whose voters were the present ones, though one of them may have lost its disk while it had no seat. Now only the roster just before is dropped for that.

**Tests.** `TestRepairIsPendingWhileOnlyALeaverHasABid` fails without the fix. `TestRepairIsZeroOnlyWhenEveryBidIsSafe` draws changes, seat moves, wipes, restores, restarts and dead leavers in the simulator.
Without the fix 16 of its first 40 seeds fail: 2 have nothing pending while only a leaver has a bid, and 14 stay pending for good. With it 250 of 250 pass. Its first draw of faults was too mild, and caught the old code in 2 seeds of 60.
`past_test.go` has the rules one by one. On running relays `REPAIR` fell to 0 with 5 of 6 bids out of reach. It now stays at 1 until the leaver is back.

**Failed attempts.** Having a relay keep its list without a seat stopped the denials, but left `REPAIR` at 0.

**Cost.** `WhichRoster`, `InForce` and a record in `rosters.json` have one more field each. While a roster is undrained, each relay asks one voter four times a second.
If no running member has a complete list, repair waits for every silent member, followers too, until an operator gives them up.

**Limits.** If every member loses its folder before a roster is drained, nobody can name its voters. The list in a voter's folder of an earlier release counts as complete, so an upgrade should wait for `REPAIR` to be 0.
A relay takes a file to have replaced its own seating if it saw voters accept that file. That is wrong if the ballot failed, seats moved, and the file then took over, all while the relay was away. No test has drawn that.
