# A snapshot revived a roster although a voter in reach had heard from it since

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** A voter rebooted on an unmarked old folder from version 1, beside one that had missed version 3. Both served under version 2, and two signed blocks got their payloads in one slot.

**Cause.** The fix for [K11](k11-missed-change.md) made a folder a witness under a roster that it had missed. What peers remembered of it was still kept for each roster, and went when that was retired.

**Fix.** The highest slots of a relay and its peers span all rosters, and follow a peer to a new key. Each record in `voter.json` has the relay's own as `Highest`.

**Test.** `TestWhatAVoterHeardUnderOneRosterUnmasksASnapshotUnderTheNext` fails if each roster keeps its own.

**Failed attempts.** None.

**Cost.** None.

**A fault of the fix.** A tester of it (a model) saw a former voter with a new disk taken for a snapshot as its seat came back, since peers remembered its old disk and a follower saves no slot.
A folder that is no witness now takes the newest slot as its own when it gets an heir (`TestANewDiskThatGetsItsSeatBackIsNoSnapshot`).
Another saw the same of a new machine that took an old voter's name and rebooted, since it was given the old machine's mark. A new id now gets that only if it has none of its own
(`TestANewKeyTakesTheOldOnesMarkOnlyIfItHasNone`).

A peer that never heard the new machine still raised that false alarm. On running relays, two intact voters of three then waited for the dead third.
A peer now says whether its mark was made under an earlier key, and such a mark counts only against a folder that has had one (`TestAnOldKeysMarkUnmasksOnlyAFolderThatHasHadAnother`).
That adds a byte to each `State`, and two optional fields to `voter.json`.
