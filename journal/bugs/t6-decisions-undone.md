# T6: confirmed decisions about builders were undone

**Found by** the testers of the clients, storage, rosters and repair (models), on running relays of 5c96102.

**How it showed.** A removed builder stayed listed, if its terms were changed at the same time or the removing relay had been away. A restore listed one again. A new relay or a rename blocked an unblocked one again.

**Cause.** A removal withdrew only the listings that its relay knew. A restored `imported.cbor` made old edits look new. A relay imported its file after hearing any one peer. And a file's block bore the relay's name.

**Fix.** A command or an edit reads a quorum before it decides. A removal is a decision of its own, which beats every listing that had not seen it. A folder that may be a copy forgets its imports. A file is imported only after a quorum of a roster in force has been read, and its blocks keep the name under which they were first read.

**Test.** `TestARemovalBeatsAListingThatHadNotSeenIt`, `TestACommandIsJudgedByAQuorumsList`, `TestARestoredRelayDoesNotRepeatItsFilesEdits`, `TestARenamedRelayDoesNotBlockAgainAndCanStillLiftItsBlock` and `TestAProposedRosterIsNoQuorum`.

**Failed attempts.** None.

**Cost.** A command takes one more round trip. An edit made while a relay's folder was being moved or restored can only add, and `tollgate status` says what differs.
