# `roster next` gave a removed relay's id to a new one

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** One change removed the relay with the highest id, and the next gave that id to a new voter. A voter that had missed both never talked to it, so a quorum with intact disks stayed down.

**Cause.** A new id was one above the highest in the last file. The voter that was away still knew that id by the old key.

**Fix.** When the relay with the highest id leaves, the file keeps that id in `last_id`, and new ones start above it.

**Tests.** `TestTheIDOfARemovedRelayIsNeverUsedAgain` fails without the fix. The tester's case now passes on running relays.

**Failed attempts.** None.

**Cost.** Earlier releases refuse a file with that key. An id that an earlier release has freed can still be used once more, since its file does not say so.
