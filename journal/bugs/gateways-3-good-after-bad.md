# A new fee recipient was dropped from every batch (fixed)

**Found by** a tester (a model), on running relays at 1dbe5a1b. A batch began with 600 bad signatures, and had 3,000 good entries. One of those changed, and was never stored.

**Cause.** The checks ended once 512 bad signatures outnumbered the good ones *so far*. Entries that were stored already never counted, and nor did any that came later.
So a first batch lost its good entries too, whenever no share of it was handed out.

**Fix.** Before the checks end, 128 entries of the whole batch are drawn at random. If a quarter are good or stored, the checks go on. The answer also says how many went unchecked.

| Option | Result |
|---|---|
| Count the stored entries as good | Cures the find, but not the first batch |
| Check in random order | Not built. It needs a margin as well, and makes the outcome of a forged batch differ from run to run |

**The price.** A forged batch costs 128 more checks. One that is a quarter self-signed is checked to its end, where it took a half.

**Tests.** `TestGoodEntriesThatOutnumberTheBadAreKeptInAnyOrder` and `TestARefusalSaysHowManyEntriesWentUnchecked`.
