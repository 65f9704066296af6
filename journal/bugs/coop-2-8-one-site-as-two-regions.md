# `us-east` and `US-East` counted as two regions (fixed)

**Found by** a tester (a model), at 1dbe5a1b. Members type their own regions, so one site could be a quorum, and be all that held an acknowledged bid.

**Cause.** Names were compared as bytes.

**Fix.** A first roster, a change or an approval is refused if it brings in two names that differ only in case, spaces, dashes or Unicode form. A stored roster still opens, and `status` reports `regions_alike`.

A change that only keeps such a pair is allowed. Otherwise that network could neither expel a member nor be founded again until it had a new site.

**Test.** `TestNoNewRosterCountsOneSiteAsTwoRegions`.
