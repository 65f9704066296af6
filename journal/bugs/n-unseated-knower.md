# A move of seats forgets a leaver that has the last copies (partly fixed)

**Found by** a tester of the fixes to repair (a model), on running relays.

**How it showed.** As in [the late joiner's case](n-late-joiner.md), only one voter knew of a silent leaver with the last copies of some bids. That voter was then down until it lost its seat.
`REPAIR` fell to 0, and 14 of 14 bids got `unknown_bid`, even with the leaver running and the voter back in its seat.

**Cause.** A relay kept former rosters only while it voted, and the others' wait for it ended with their roster.

**Fix.** It keeps them without a seat, so it lets no such bid be denied, and fetches them once it votes again.

**What is left.** While it has no seat, `REPAIR` can be 0, so an operator may delete the leaver's disk, and the data API can leave those bids out.
Not tried: passing former rosters on to the voters that never held them, which would end this whole family.

**Tests.** `TestAVoterThatLosesItsSeatKeepsTheLeaversThatItAwaited` fails without the fix. `TestRepairIsPendingWhileOnlyAFollowerKnowsOfALeaver` is expected to fail.

**Failed attempts.** None.

**Cost.** While such a relay has no seat, a read-back of a bid that never existed gets `unavailable` for the former rosters' slots.
