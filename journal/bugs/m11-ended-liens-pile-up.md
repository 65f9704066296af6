# M11: ended liens piled up

A model found this by reading the code.

- **Cause:** Each block that was sold on collateral left a record for good, in memory, on disk and on gossip's board. Each merge read all of its builder's records, and each change had the list hashed under the lock that headers need.
- **Fix:** A merge reads only what is in force, and the hash is made outside the lock. Once over 1,000 liens have ended, a voter reads a quorum and gives each builder a mark, which stands for all its liens before some slot. No mark passes a lien in force, or comes within 64 slots of the window. Every relay then deletes those records, and takes none of them back.
- **Tests:** `TestEndedLiensLeaveMemoryAndDiskAndDoNotComeBack`, `TestNoMarkEndsALienThatItsMakerHadMissed` and `TestAnObsoleteNoticeLeavesTheBoardAndNoPeerBringsItBack`. The simulator does not age a network that far.

These are single runs of the list alone, on busy cores. A restart waits for the load, and a ban for a load and a hash. A delivery waited for a hash. 262,800 liens are a year of one slot in ten.

| Code | Ended liens | Load | Hash |
|---|---|---|---|
| Before | 5,000 | 0.36 s | 20 ms |
| Before | 20,000 | 6.6 s | 68 ms |
| Before | 262,800 | Not run. The square law gives 19 minutes | Not run |
| After, with no mark yet | 262,800 | 2.4 s | 1.5 s |
| After the mark | 64 are left | 29 ms | 0.2 ms |

Marking that year took 0.5 s, and deleting it 2.9 s.

**Not chosen.** Keeping old ended liens only on disk. A stale peer's copy of one would then put collateral on hold until the disk had been read.

**A mistake.** The first version marked while v0.6.0 still ran. That stores a mark but deletes nothing, and a tester (a model) showed that `tollgate builders` then called its list different.
A voter then compared the relays' version strings, which missed one that was down. Marks now wait for level 7, as `TestNoMarkIsMadeWhileARelayOfTheLastReleaseRuns` shows.
