# Staked bids with no second opinion kept every other bid out (fixed)

**Found by** two testers (models) apart, on running relays of v0.7.0, as dates 1 and stake 1.

**How it showed.** One builder raised staked bids that only its own region's simulator passed. The others had a blacklist, were right to refuse, or were down. Sound lower bids got `unavailable` after 3 s, and every slot went unsold.

**Cause.** Each valid bid held lower ones back for 250 ms, and each raise began that again. The one guard went by receipts, which these bids had. Queues, the scheduler, simulators and lanes each decided for themselves what led.

**Fix.** `replication/prospects.go` decides for all four. It goes by the oldest bid that beats the stored one and is overdue, so neither a raise nor a new key buys more time. Builders with such a bid also get only every other grant, since their offers would otherwise win them all.

| Option | Why not |
|---|---|
| No unseconded bid parks another | Every staked burst would launch and simulate its losers for as long as a second opinion takes. Not built |
| Judge by the builder's last bid | Each new key would get its time. Not built |
| Limit each waiting bid's delay | Every sound bid would be late for the whole slot. Not built |
| Send such builders to the simulator's lesser lane | When all second opinions are late, every builder would go there. Not built |

**Cost.** The first unsellable bid of an auction still delays lower ones, by up to 250 ms in queues and 650 ms at a simulator. Once a second opinion is 250 ms late, more losing bids are uploaded.

**Tests.** `TestStakeThatGetsNoSecondOpinionKeepsNoBidOut`, the seeds from 10,000,000,000 with the check `best-sold`, and three mutants.

**A narrowed check.** The simulator's new check of refusals judges only a builder's latest replaceable bids. Its first form failed seed 10000000012, where a bid that had been replaced got `overloaded`. A second reader called that plausible, but weaker.
