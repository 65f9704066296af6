# M30: a simulator that had missed a new blob limit was called ready

**How it showed.** A tester (a model) gave the beacon nodes a new entry in `BLOB_SCHEDULE`, and the simulators none. Status named no problem. From then on a valid bid got `simulation_failed`, and its builder's collateral went on hold.

**Cause.** [M10's](m10-simulator-without-gloas.md) check knew only the forks that have names.

**Fix.** It goes by every epoch at which the rules for blocks change.

**Test.** `TestANodeMustHaveTheDateOfANewBlobLimit` failed before the fix.

**Cost.** A simulator that does not serve `eth_config` is passed over for a new limit's first two epochs, as for Heze's.
