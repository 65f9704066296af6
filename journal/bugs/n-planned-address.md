# A move of seats undid the addresses of a planned file

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** While a change was planned, a voter moved, and its new address was edited in the planned file. Then another voter died. After `replace_after` the two that were left
lost their link again and again, so 12 of 30 slots were served, and the seat never moved. Status said that the installed file was ignored.

**Cause.** Addresses came only from the rosters in hand. A move of seats takes the planned file's place as the candidate, and has the saved document of the roster in force.

**Fix.** An installed file that is newer than all those in hand gives the address of each peer whose id and key it shares. Status goes on showing it as `Planned`, or says that it waits until seats have moved.

**Tests.** `TestAFileThatWaitsBehindAMoveOfSeatsGivesTheAddresses` and `TestAFileStillWaitsWhileSeatsMove` fail without the fix. The simulator has no addresses.

**Failed attempts.** None.

**Cost.** None.
