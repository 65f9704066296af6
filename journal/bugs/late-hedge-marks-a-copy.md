# A story's failing disks took a late copy (no longer seen)

`TestAStagedBidIsRecordedThoughEveryMachineLosesPowerAsItIsPublished` needs every copy of its bid to stay staged. A hedge could mark one after the disks were back, which harms nobody, but is not the case that the story is about.

| Commit | Sets of dice that failed |
|---|---|
| 370ca5ce1 | 6 of 16 |
| c490924a6 | 2 of 16 |
| 18f37b464 | 0 of 16 |
| Just before 3aeb5444b | 0 of 32 |

The likely cure between the second and third is 887713543, which sends no early copy to a region whose disks are known to fail. That was not shown by itself. The test was not changed.
