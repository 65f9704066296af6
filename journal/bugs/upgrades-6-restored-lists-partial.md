# upgrades 6: after a quorum was restored, partial lists were given as whole (fixed)

**Found by** a tester (a model), on running relays.

**How it showed.** Every voter was restored from a backup. The slot of the backup listed 3 of 6 bids with 200, and the next none of 6.

**Cause.** A voter counted as whole once repair had ended, though repair brings only what some disk still has. The slots since a backup were doubted only if they had also expired, and only until the next restart.

**Fix.** A folder that is empty or a copy keeps, on disk, the slots that it has not seen. Its voter vouches for none of them until the others have. If they cannot, the slot is closed without proof and gets 410.
The same rule covers a wiped quorum, `recover --without`, a snapshot that peers expose, a damaged index, and bids that a quorum has dropped as corrupt. See [the design](../vouching.md).

**Cost.** The slots of the outage get 410 too, since nobody can tell that they were empty. After a wipe, `REPAIR` reaches 0 up to half a second later.

**What is left.** A network that loses every disk before its first roster's `found_by` cannot tell that from its founding (K15), and lists the lost slots as empty.

**Tests.** `TestNoSlotSinceAQuorumsBackupsIsListedInPart` failed before, in 5 of its 6 seeds. `TestSlotsThatAQuorumHasNotSeenStayUnproved`, `TestVotersThatAreRestoredInTurnVouchForEachOther` and `TestSlotsThatOnlyAVoterWhoIsGoneHasSeenAreGivenUp` cover the rules.

`TestTheDataOfReleasesOpensWhole` had demanded the bug: its backups were made in slot 10, and it wanted the releases' short lists of the slots from there on. It now demands 410 for those, and the same rows and bids by builder.
