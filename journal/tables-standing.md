# One owner for a table's standing

## The problem

Whether a copy counted was read from flags in three structs, under two locks and four atomics, and its getters changed it. Only tests with real databases and clocks could drive it, so they played few orders of events.

## What was done

`records/standing` now holds that state, with no clock, lock or I/O. `replicated` gives it one lock for each relay. The simulator drives it and `records/choice` in a world of their own, at about 10 ms a seed.
Calls, disks and what membership tells the tables are modelled there. So the world cannot find a fault in how a relay wires those up, and `SeededFaults` stays for that.

## What it found

Each of these let a quorum's read miss a confirmed write. Each rule has a mutant.

| Fault | Rule now | Its mutant falls at |
|---|---|---|
| A voter acknowledged a write, lost it, and was refilled by voters whom it had yet to reach | A write that began before such a refill is made again | Seed 31 |
| New voters counted 2 s after a change, though the old ones were only cut off | They wait for as long as the old roster has slots to finish | A story |
| A relay that had missed a roster took over from the one that it last knew | It goes by the roster just before | Seed 826 |
| A peer said that it was whole, and lost its records before they were fetched | A comparison holds for one life of the copy | Seed 2,714 |
| A wiped relay took itself for a follower, and so acknowledged a write for a roster whose end it had agreed to | Nobody acknowledges before it has recovered | Seed 934 |
| A copy that was damaged just after a change was refilled by new voters who had yet to get the old writes | It is handed over again | A story |

After these, seeds 0 to 9,999 passed, with 1.2 million writes, 2.1 million reads, 247,000 lost copies and 96,000 changes of roster.

## What failed

The model first let a voter draw itself to compare with, as no relay does. In seed 13,936 one drew itself seven times running, and so never caught up. It now draws another voter.

Taking the old roster's writes from a copy that already has them only saves time in this world, since its old voters always come back. Its mutant survived 3,000 seeds, and is not in the list.

## What it assumes

The world drains a roster only once a quorum of the next has its writes. A relay goes by its own copies. It once assumed the same of retiring, which hid [X14](bugs/x14-roster-retired-too-soon.md).

## Cost

A write that is under way when a voter starts or is refilled takes one more round trip. After a change, reads are refused while the old voters are out of reach and have slots to finish, where they were answered after 2 s.
