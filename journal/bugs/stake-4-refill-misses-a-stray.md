# stake 4: the refill misses a theft while its beacon node is down (fixed)

**Found by** a tester (a model). The running command sent 9.2 ETH to a stolen builder as its node came back.

**Cause.** It asked no relay until it had reached its beacon node, and relays forgot the stray within three epochs.

**Fix.** Relays are asked first, and keep a stray in [the stake's history](../stake-history.md) until it is accepted. They also publish the last balance that only their own sales had lowered, and the refill replaces nothing below that. This closes U7's window of five slots.

**Cost.** A deposit can be a slot's sales short of the target.

**Test.** `TestAHaltOutlastsARestartAndNeedsNoBeaconNode`, `TestStakeThatMayHaveBeenStolenIsNotReplaced` and `TestABalanceIsCheckedOnlyOnceItsBlocksAreKnownToBeSales`.
