# Writing a sale down

**The problem.** A delivered row was worked out after the sale, from relays' uptimes, notices in the ledger, a look at the chain and seven marks.
Each of [T11](bugs/t11-recorded-value.md), [M12](bugs/m12-failed-raise-recorded.md), [X11](bugs/x11-no-row-after-an-outage.md), [E24](bugs/e24-row-after-one-reboot.md) and [E25](bugs/e25-failed-bid-listed.md) was one of those guesses going wrong, and two were caused by the fix of another.

**Two rules replace them.**

1. A payload waits until a quorum has synced its sale. Only a synced or remembered claim ever gets a row, so the chain is never asked whose sale a block was.
2. A row has `value` only if the signed block names it, or if voters that lost no copy know of no other value that can have been offered.

That deleted the timing argument about absent relays, the notices, the estimates and their raising, the look at the chain after a reboot, the list of withdrawn bids, and five of the seven marks. Old marks are still read.

## How long a payload waits for disks

| Option | Result |
|---|---|
| For a quorum, however long | Not built. One slow region beside a dead one would cost a block |
| For a quorum, and after 100 ms for any one disk. No header while no voter can write | Built first. `TestASlotIsSoldWhileEveryDiskIsStuckOnTheNext` failed, as it should: a proposer lost its slot for the sake of a row. And the one disk was the publisher's, so a row was still lost when that relay stayed dead |
| For a quorum, until 600 ms after the block came | Chosen. That leaves the shortest head start before P4's 700 ms |

No design has both. If no disk takes a write and all memory is then lost, nothing is left to say that the block was sold here. So the choice is between the block and its row, and the block is worth more.
The row is lost only if no voter's disk syncs in those 600 ms, and all lose power before one does. v0.6.1 then took a row from the chain, marked `sale_inferred`, so this release is worse in that case. The same guess is how v0.6.1 listed other relays' sales.

Five relay processes on the tester's mock chain and delayed links, with syncs slowed through `/faults`, one run each:

| Each sync takes | Block published after | Proposer answered after |
|---|---|---|
| The disk's own time (two slots) | 119 and 131 ms | 522 and 549 ms |
| 200 ms more | 320 ms | 705 ms |
| 5 s more | 606 ms | 704 ms |

A file for each sale took two syncs and failed on a full disk. The sales are now cells in one file that is made ahead.

## Which values count

The design review proposed counting every value that was validly bid, and deleting the notes too. That is the shortest rule, but a block that is raised after its header would lose `value` whenever one relay is down.
The tester's case `known-7` wants it there, and so does v0.6.1's manual. The notes stay, since they are facts that are written down first. What went is the guess from when an absent relay was last answered.
It kept a value in one more case: an unmarked value that nobody was served, while some relay had been dead since before it was bid. Such a row now has `likely_value`.

**A block that was bid once can lack `value`.** Its survivors see just what they would if a second value's holders had been wiped. That was T11's wrong value, and stating it was a guess.
An earlier attempt lost such values in 3 of 4 rolling upgrades, because only a relay that had not restarted counted. A disk that has not been refilled since the slot now counts too.
In 300 seeds with faults, 15 of 702 rows with one bid on offer were written without a value by some relay, and 3 never got one. A voter that was away ends the doubt when it is back.

Two more ways to lose it for good were then mended. A voter that recovered for longer than a recording lasts was never asked again. And each recording forgot who had vouched in the last.
The simulator now wants the value in the end, through storms, restarts and changes of roster, unless a quorum's disks are damaged or gone. That case is still worse than v0.6.1 for a strict reader.
By the code, so is a row that is still in doubt when its roster retires, since a later roster's voters vouch for no earlier slot. No seed has shown that.

| Not kept | Why |
|---|---|
| Take the slot's whole record as proof of one value | With both holders of one bid wiped, a ledger test closed the slot as whole without that bid. That is T11's false value again. The record also lacks staged copies, which can be served |
| Ask again every voter that cannot vouch | Most never will, and relays did not run out of tasks (`bounded`, seeds 27, 75, 154 and 330) |

## Seeds

At 9797f15a, 4,170 fresh seeds from every range ran with the stricter `true-record`, and none broke it. Three broke other checks, and were not traced here: 1750088000063 and 1750088000193 (`available`), and 500088000248 (`one-answer`, a replaceable bid at a relay that was cut off).

## Wrong guesses

- Seed 255 wipes every relay and puts every clock back. We first had the asker doubt a reply from a run that was younger than the auction, but the asker had been wiped too. A run now remembers only the slots after the one that a beacon node first said was on sale.
- A voter that retried a doubtful row every slot never ran out of tasks. It now waits until a silent voter is heard.
- Looking for a kept sale at once, and not after three slots, wrote rows while voters were still recovering and could vouch for nothing. A recording now waits up to 10 s for those.

## The rest of the record

Each relay notes which bids it took, offered and published, and each recorder how the block was paid. Anyone can ask a relay for headers, and facts are kept as long as traces.
A fact for every offer would let a poller add about 25 KB a slot for each relay, by arithmetic. So a relay notes its last 32 offers before the block was signed, and all of the sold block's.
