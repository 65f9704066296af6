# G1: a log that nobody reads hangs the relay

**How it showed.** A tester (a model) filled the pipe on a relay's standard error. The relay answered no bid, header request or signed block, and a gateway stopped redialling.

**Cause.** Each caller wrote its own line, some under the locks of the beacon client, the builders' list or the driver.

**Fix.** Lines go to `logging.Queue`, which holds 4 MiB and then drops and counts. The standard logger goes there too, since `net/http` writes to it. An exit waits at most 1 s for the queue.
The `go` before some log calls, which guarded single places, is gone.

**Cost.** A crash loses the lines that are still queued. A panic's own text goes straight to standard error.

**Tests.** `TestARelayServesWhateverBecomesOfItsLogsReader/stalled` failed before the fix. `TestAQueueCountsWhatItsReaderHadNoTimeFor` covers the bound.

**What is left.** `/livez` would still say 200 if a relay were stuck for another reason.
