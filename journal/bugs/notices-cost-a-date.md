# A flood of notices made a far voter refuse a date

**How it showed.** Seed 250000000415, at 8233595f with the slow simulators, broke `available`. A voter 180 ms from the rest refused a date whose winner was no bid, since "a better bid has fallen due".

**Wrong guess.** We blamed its proof, which came 59 ms after the others'. That was only its links. Collateral had no part either.

**Cause.** 500 notices had been written 230 ms before the date, and a first page holds about 250. For one round trip every reply was incomplete, and the voter threw away what it said of freshness.
The first bid came when the voter was 312 ms stale, so it fell due 83 ms later. The discarded replies were the ones which showed that no bid had been acknowledged 400 ms before the answer.

**Fix.** An incomplete reply still has every bid, so it now counts as that evidence. It still makes no relay fresh. With this change alone the seed serves the date, and `TestAFloodOfNoticesCostsAFarVoterNoDate` fails without it.
A larger first page would only have moved the limit.
