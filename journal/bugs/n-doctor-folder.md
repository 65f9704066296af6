# The doctor passed data folders on which the relay would not start

**Found by** a tester of the operator's tools (a model).

**How it showed.** With a store of another chain, or a `rosters.json` from before the network was founded again, `tollgate doctor` said "fit to run". The relay then exited.

**Cause.** The doctor only timed the disk.

**Fix.** It reads the store's chain and format, and the rosters' network.

**Tests.** `TestAFolderOfAnotherChainOrNetworkFails` is of the new check. The tester's case passes on running relays.

**Failed attempts.** The first fix left out the format, as a second tester (a model) showed.

**Cost.** None.
