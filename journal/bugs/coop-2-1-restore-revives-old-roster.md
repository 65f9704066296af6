# coop-2 1 and 4: a restore brought back the old roster and its wallet (fixed)

**Found by** a tester (a model), following the manual on running relays.

**How it showed.** Every relay was restored from a backup that was older than a change of wallet, with the newest roster installed. Status advised `tollgate recover`, after which the backup's roster served, and builders were told to pay the old wallet.
With empty folders, `recover` and `found` both refused, and nothing named the command that works.

**Cause.** Restored folders cannot tell a file that was only proposed from one that took over, and `recover` did not look at the installed file.

**Fix.** While any voter waits on a lost disk, `recover` first asks every relay that is not named as gone. It refuses if one has a later roster installed, or if a voter is silent. A successor whose first slot is still distant does not count.
Status and the refusals name `tollgate roster refound --from`, which goes on under the newest roster and keeps the restored data. The manual has those steps.

**Not chosen.** Letting the installed file take over at the operator's word would make one member's file a roster that nobody is known to have approved, under the name of a network that may still run elsewhere. A new network has a new identity, and every member installs it.

**What is left.** Only the relays of the roster that the folders know can be asked. If the newer file is only at a relay that joined since, `recover` goes ahead, as a second tester (a model) showed. That is K15.

**Cost.** `recover` takes up to 2 s, and needs every voter that it does not name to be running. A proposal that never took over must be withdrawn first.

**Tests.** `TestAWholeNetworkIsRestoredUnderItsNewestRoster` plays the manual's steps on real relays, from backups and from empty disks, after one change and after two. `TestNoWaiverGoesBackOnAFileThatAnyRelayHasInstalled` covers a file at another relay.
