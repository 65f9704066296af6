# Two tests failed now and then under the race detector

**Found by** the lead (a model), in a whole run of `.ci/run` on a busy machine.

**How it showed.** `TestSeededFaults` died of a segmentation fault inside the race detector. `TestTheSizeLimitIsTheSameInEveryEncoding` got 429 for a valid bid.

**Cause.** In Go 1.26 all the timers of one `synctest` bubble share a race context, and a timer that is already due is fired by whichever thread looks at it.
Sixteen goroutines that wait on `time.After(0)` crash in 3 runs of 3, and never on one thread. `quorum.Call` made such a timer for most calls.

The [charge for parsing](s3-small-gzip-bodies.md) cut reads from the wire to 64 KiB, and the JSON parser moves all of an unfinished string before each read. The second test
then took 25 s in place of 15, and outlived the two slots for which a sender's allowance is kept.

**Fix.** `quorum.Call` sets no timer that it does not need. An overdue tick does the same harm, so under the race detector the seeded test has one thread. Reads from the wire stay whole.

**Tests.** Those two, with the same seeds, workloads and limits. The second takes 15 s again.

**Failed attempts.** None.

**Cost.** A plain JSON body pays after each read from its socket, which may be larger than 64 KiB. Under the race detector the seeded test takes about 50 s.
