# A18: many short tenures pushed out a year of traces

**Found** by an independent tester, a model, in the code. A disk that hovers at its reserve may begin a tenure after each deletion.

**Cause.** Beyond 512 tenures, the oldest went.

**Fix.** The shortest goes.

**Test.** `TestShortTenuresDoNotCrowdOutALongOne`.
