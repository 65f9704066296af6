# Three faults of the roster tools

**Found by** a tester of the operator's tools (a model), on running relays of 5c96102.

**How it showed.** (1) A relay whose key was being rotated could not restart between the new file being installed and its keys being moved. (2) The rotation dropped its `local_address`. (3) `roster assemble --builder acme=A --builder acme=B` listed only B.

**Cause.** (1) A relay takes its keys and addresses from the installed file alone, and the manual had it install the file early. (2) A public half replaced the whole entry. (3) The flag was a map by name.

**Fix.** (1) A relay that the installed file lists with other keys looks for itself in the earlier rosters in its data folder. With an empty folder it still needs the old file, or its new keys. (2) The entry keeps its local address while its address is the same. (3) The flag is a list.

**Tests.** `TestARelayRestartsWhileItsNewKeyWaits`, `TestANewKeyKeepsItsRelaysLocalAddress` and `TestABuilderMayBeListedWithSeveralKeys` failed before the fix.

**Failed attempts.** None.

**Cost.** None.
