# Y3: many replacing builders bring refusals (open)

**Found by** a reader (a model), in [unexplained runs](../unexplained.md). Relays on busy cores refused headers in slots with 13 and 17 replacing builders.

**Likely cause.** A reply carries the whole header of each lane that its asker lacks. Past 21 KB it goes as bulk, which a busy relay reads last, and so that relay stops being fresh.

**Test.** `TestTheLanesOfManyBuildersDoNotTravelAsBulk` is expected to fail. It shows the size, and not the refusals.

**Not tried.** A reply could be split into control packets. Its asker must count itself fresh only once it has them all, which needs a new level.

Y6, the 1.2% of headers that were refused or slow at 1,000 relays, was not traced and has no test.
