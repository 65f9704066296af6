# Y6: 1.2% of headers were refused or slow at 1,000 relays (open)

**Found by** a reader (a model), in [one run](../../docs/performance.md#on-separate-machines) with a reorg. Its followers shared 20 machines, of which other tenants took up to 56%. Its history was not read, and one machine cannot repeat it.

**Traced in the simulator,** with a bid every 50 ms. The first three rows have 1,000 relays, and the last has one region's 193 followers.

| Fault | Refused or over 200 ms |
|---|---|
| None | 0 of 4,000 |
| A reorg | 0 of 4,000, besides 97 true `abandoned_parent` |
| A twentieth of the followers at a time stall for 300 ms | 102 of 146 at those, and 0 of 3,854 at the rest |
| Every follower runs for up to 5 ms, and then stalls for up to 50 | 5 of 18,180 |

So neither the size, the reorg nor the tree of followers gives it. A stall of the relay that is asked does. That is the likely cause, and is not proved: the simulator charges nothing for work.

**Test.** `TestNoneOfACrowdOfFollowersRefusesThoughItsMachineStalls` is expected to fail. It also demands that no relay is held up by another's stall.

**Failed attempt.** Words were kept for 600 ms, so that a relay which woke still knew its requests' winners. The test's 179 refusals became 175. By then a better bid has fallen due, so P2 forbids that date's winner, and P5 forbids any other.

**A stall did delay others,** by about 120 ms, which that limit hid. Followers now have [two sources](../two-sources.md). The refusals of the stalled relay itself remain.
