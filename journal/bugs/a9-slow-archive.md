# A9: a slow archive filled the disk with no warning

**Found** by an independent tester, a model, on unchanged relays of eb72a14f, with a bucket that took 300 KB/s. The tester also read that a hung folder would never be reported, which a test then showed.

**Cause.** Only a failed call was a problem, and calls to a folder had no limit. `disk_filling` assumed that retention deletes on time.

**Fix.** An archive that is over 8 slots further behind than it has been at best is `archive_failing`. A fixed lag would alarm throughout a first fill. While it fails, `disk_filling` ignores retention. Every call has a limit, doctor's too.

**Tests.** `TestAnArchiveThatFallsBehindIsReported` and `TestAHungArchiveIsReportedAndHoldsUpNoStop`.

At first an upload that had been given up could go on reading its closed pack, which made a test panic once. `TestAnUploadThatWasGivenUpReadsNoMore` has that.
