# U10: lost copies went unnoticed at a running voter and in the archive (fixed in part)

**Found by** the project's own notes (a model).

**How it showed.** A running voter whose packs had gone found that out only at the next scrub, an hour or days later. And a slot was deleted once the archive listed a volume of the right name and size, whatever its bytes had become.

**Fix.** Every 5 s a relay looks for one random slot's packs, and audits all history if one is missing. Before a deletion, each volume in a folder is compared with the disk's, and uploaded again if it differs.

**What is left.** A bucket's volumes are not read back. Their uploads carry a digest, and reading every one would cost as much traffic again, for a fee. Nothing checks a volume once its slot has left the disks. A voter that is stopped counts as lost only after a minute, so that a restart copies nothing.

**Cost.** With a folder as the archive, each pack and volume is read once or twice more as it expires.

**Tests.** `TestARunningVoterNoticesThatItsPacksHaveGone` and `TestAVolumeThatHasRottedIsReplacedBeforeItsSlotIsDeleted` failed before.
