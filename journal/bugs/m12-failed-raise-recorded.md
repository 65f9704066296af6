# M12: a bid that had failed was recorded as delivered

The simulator found this, with seed 1000077001358.

- **Showed:** A Gloas block was signed at 51 wei, at which no relay had it. Its only copies were of a raise to 52 wei, which had failed. The row named that raise.
- **Cause:** While some relay is silent, a row is made from the likeliest staged copy, however unlikely that is.
- **Fix:** A copy that its entry relay has withdrawn is recorded only if the signed block states its value.
- **Test:** `TestARaiseThatFailedIsNotRecordedForWantOfAnotherCopy`.
- **Cost:** A sale gets no row if its bid entered at two relays, one withdrew it, the other served it and died unheard, and a cap hides its value.

Seed 253100000126 showed it again at ddf21583, in a row that was made four slots late. The entry relay had forgotten the withdrawal as the slot left its window.
It now keeps that as long as what it served. `TestARelayGivesItsHistoryOnlyWithWhatItServed` failed before.

**Last fix.** Three more seeds recorded a failed bid: 1500041000565, 1500042003181 and 1750042002150. They were not traced one by one, since the guess among staged copies was deleted ([sales.md](../sales.md)).
A row now gives a staged copy's value only if the signed block states it, or a voter knew the bid to be valid or pledged. Relays no longer remember withdrawals, and the cost above is gone.
