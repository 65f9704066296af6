# A8: with an archive, a relay whose disk was full never started

**Found** by an independent tester, a model, on unchanged relays of eb72a14f. With no byte free, setting `retention` deleted nothing, though the archive had every bid.

**Cause.** Only an open store could be compared with the archive, and opening one needs room.

**Fix.** Such a start reads the packs' own records, oldest first, and lists their slots in the archive. It deletes up to the first slot with a valid bid that no volume has, or until it has freed 1 GiB.
The bookmark would not do: it is in the index, and repair may have added bids behind it. A ballast file would not help a disk that is full as it is upgraded.

**Test.** `TestAClosedStoreMayDeleteOnlyWhatIsArchived`.

**Cost.** Such a start reads up to 1 GiB. If the archive hangs too, the relay may take 10 s to notice that the disk has room.

**A second cause.** A tester, a model, found that the relay still never started if its oldest bids had yet to be archived, since a closed store could not upload. It now makes those volumes from the packs' own records.
`TestAClosedStoreArchivesWhatItMustDelete` shows it. The packs of the last eight slots are still open, and a start frees none of those.

Such a start deleted only sealed packs, so a disk whose old bids were all in open ones stayed full. It now deletes those too (`TestAStartWithNoRoomDeletesOldPacksThatWereStillOpen`).
