# The default devnet's page turned amber

**Found by** a model that followed the README as a newcomer. After about 40 s, every relay's live page warned of `stake_running_out`.

**Cause.** The warning was true. `first-look` had 10 ETH of stake and spent 0.044 a slot. That lasts 200 slots, and a relay gives 300 slots' notice.

**Fix.** The scenario has 100 ETH. Its traffic and the warning are unchanged.

**Test.** `TestTheFirstLooksStakeOutlastsTheNoticeAtItsHighestPrices`.
