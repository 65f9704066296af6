# A snapshot that nobody had recognised yet made a wiped voter whole

**Found by** a tester of the fixes (a model), in the code. A developer (a model) showed it on running relays.

**How it showed.** Three of five voters confirmed a registration. One went down, one was wiped, and one came back on an old folder. Those two met before any peer that could recognise the folder was up.
The data API then said that the validator had no registration.

**Cause.** A voter whose folder may be a snapshot answered no read, but still told a refilling peer that its copy was whole. The peer kept that word after the folder had been found out.
Its repair likewise said that it had lost no bid, which could let an audit do without a silent voter.

**Fix.** Until the check is over, it calls no copy whole. It lists no bids for its first 5 s, and after that lists them as a refilling disk does.

**Tests.** `TestAnOldFolderDoesNotMakeAWipedVoterWhole` runs real relays, and failed before the fix. So do `TestAVoterThatHasYetToRecoverIsPartOfNoQuorum` and `TestADiskThatMayBeASnapshotLetsNoAuditDoWithoutASilentVoter`.
Repair's part was not shown on running relays.

**Failed attempts.** None.

**Cost.** After a reboot an audit may have to ask the voter again, a second later.
