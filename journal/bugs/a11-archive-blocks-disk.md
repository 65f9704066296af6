# A11: reads of a slow archive blocked those of bids on disk

**Found** by an independent tester, a model, on unchanged relays of eb72a14f. After 32 read-backs from a slow bucket, recent bids got 503 for 18 s.

**Cause.** All read-backs shared one serial queue, and each repeat of a fetch added a read.

**Fix.** The archive is read outside that queue, and the requests for one bid share a read. Read-backs of archived slots also have their own places at the relay that is asked.

**Tests.** `TestNoReadOfTheDiskWaitsForTheArchive` and `TestAHungArchiveTakesNoPlaceFromOtherReadBacks`.
