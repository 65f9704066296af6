# A crowded devnet spent its cores on a library that it never used

**Found by** a developer (a model), running the README's commands on two cores of a busy machine.

**How it showed.** `TestFaults` failed. `tollgate devnet --scenario faults-short --seed 967178598` then failed four runs of four on two cores.
As root, no bid was saved after the first slot. As an ordinary user, the relays were ready only after the last slot, or never.

**Cause.** The scenario's 15 relays and their links take about four fifths of two cores. Each relay also loaded the KZG library at each start: 22 s of CPU or more for all, twice.
Since [S6](s6-busy-start.md) that runs at the usual priority after 10 s, or at once for an ordinary user. The scenario has no blobs, and the devnet allowed no time for the loading.

**Fix.** With no blobs in the scenario and over three relays to a core, the devnet sets `TOLLGATE_KZG_ON_DEMAND` for its relays. They then load the library when a blob first needs it.
That bid still waits 12 s at most, with the loading at the usual priority. Every other relay behaves as before, and so does this scenario on five cores or more.

**Tests.** `TestOnlyACrowdOfRelaysWithNoBlobsLeavesTheKZGLibraryUnloaded` and `TestTheLibraryLoadsAtTheStartUnlessItIsLeftToTheFirstCheck` fail without the fix.

These runs had that seed, and two cores of a 32-core VM whose load average was 90 to 330. The load varied, so small differences mean nothing.

| Build | Runs in which every promise held, as root | As an ordinary user |
|---|---|---|
| Before | 0 of 2 | 0 of 2 |
| With the fix | 2 of 4 | 2 of 4 |

**What remains.** The other four runs refused requests in the partition of slot 5 or after the cold start of slot 7, and broke P5 or also P1. Two runs that never loaded the library failed after the cold start too.
`TestFaults` itself, which draws its seed, then passed one run of four. Two broke P1 and P5, and one had no evidence for P5.
[A later entry](../two-cores.md#the-cause-and-the-fix) has the cause of those, and its fix.

**Failed attempts.**

| Attempt | Result |
|---|---|
| Keep the loading in idle time on a crowded machine | 0 of 2. It also leaves an ordinary user's relay unable to hurry the loading, as before S6. |
| No loading, and relays at nice 10 so that the links come first | 0 of 1. The links were 8 ms late at p99 in place of 50 or more, but slot 9 was lost. |
| No loading, and a pause after each failed look-up of a registration | 0 of 1. The look-ups were timing out, and were not being refused. |
| The fix, and no second look-up beside an overdue one | 0 of 1. |
| The fix, and such look-ups only for the newest slot | 3 of 4, against 2 of 4 in alternate runs. That is too few to tell, so it was left out. |

**Cost.** On such a devnet, an outside client's first bid with blobs waits for the loading, about 1.5 s of a core.
