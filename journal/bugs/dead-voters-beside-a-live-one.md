# Two dead voters beside a live one left dates tied

**Found by** `TestHealthyRegionsGoOnSelling`, which failed with 9 sets of dice in 16. Three were in "one region of three loses two voters". It is a case of [R13](r13-tied-words.md).

**Cause.** The live voter launched a bid just after its neighbours had died, so its copies were late. One far region echoed it, and the other gave up waiting. The dead voters' words would have decided, so every relay refused.
A voter that passes a bid doubts those that seem lost. But their region was not silent, and their words had trailed the clock for 90 ms where a doubt took 170.

**Fix.** It now also doubts voters whose words are a missed beat behind a neighbour's. A region's voters stop for the same bids, and their words travel together.

These are that case with `-bursts 100`, of 106,049 simulated requests:

| Doubted when behind by | Refused | Over 200 ms |
|---|---|---|
| Never | 270 | 20 |
| 44 ms | 230 | 42 |
| 25 ms | 60 | 106 |
| **15 ms** | 0 | 134 |

**What remains.** The bid now wins those dates, and half of their requests wait over 200 ms for its receipts.

**Test.** `TestAVoterLagsOnlyBehindItsOwnRegion`, and that case.
