# Repair

## The problem

An acknowledged bid is on just enough voters in each of a majority of regions: two when this was written, and
[now most of them](payload-path.md#how-many-holders-two-was-wrong). One wiped disk takes it
below that line, and wiping relays in turn would lose it. Repair must restore the copies, stay out of the burst's way,
and tell an operator when the next disk may be wiped.

## Options

Only the last was built. The others were set aside by reasoning, and their figures are counts, not measurements.

| Option | Inventories per audit, 35 voters | Why not |
|---|---|---|
| Every voter sends its inventory to every other, and the lowest holder ships | 1,190 | Just after a wipe, nobody else knows of it yet, so every relay can report nothing pending |
| Pairs compare hashes of ranges | 1 a pair | Voters hold different bids on purpose, so the hashes always differ |
| **One auditor collects inventories and orders the copies** | 34 | |

The relay that has cause to doubt its disk audits all history itself. It reports pending work from its first instant, and
nobody has to notice its restart. If it dies again, its next start does the same. If it stays away, the lowest live voter takes over.

## Rules, and why

| Rule | Without it |
|---|---|
| An audit needs a quorum's inventories | A wiped voter that is cut off sees no bids, and reports that none are missing |
| Live voters are waited for; a voter is live only if the link works both ways | A 1.5 s restart causes copying, or a one-way link stalls the audit for ever |
| Copying is followed by another look | Zero pending would rest on messages, and not on disks |
| A later look considers only the bids that were short | New bids on their way to their holders keep an audit of the open slot going |
| A slot's bids go to the same voters, chosen from the inventories alone | Blobs are sent and stored many times, and overlapping audits make extra copies |
| A timeout changes the source, the target and then the region | One broken link blocks a bid for ever |
| Repair has its own courier and a 32 MiB cache | Old payloads evict those of the live auction |

Repair cannot see the burst, whose place in the slot varies. It is paced, and it uses the transport's lowest urgency.
`Yield` lets the relay pause it as well. Its effect on a burst has not been measured.

## Measured

| Case | Result |
|---|---|
| Fake network, 35 voters, 20 to 90 ms one way; a voter with 300 bids is wiped | 1.9 s of fake time, exactly 300 copies |
| Fake network, 3 to 15 voters, 0% and 10% loss; each voter wiped in turn | Every bid is back to full strength after each wipe |
| Three relays, real files and UDP on loopback; 300 bids of 1.5 MB, mostly shared | 2.1 s in both runs |
| The same with nothing shared | 3.5 s in both runs |

The last two ran on a shared 32-core machine with a load average of 45. All three relays audit at start-up, so the
450 MB moved faster than one auditor's pace allows.

## Since then

[Age](age.md) replaced the listing of all history with proofs, and the copying of single bids with parcels.
