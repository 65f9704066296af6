# A10: a new, empty archive was called filled

**Found** by an independent tester, a model, on unchanged relays of eb72a14f. After `archive` was changed, status said that it was filled, and it had none of the earlier slots.

**Cause.** The bookmark did not say which archive it was for.

**Fix.** The disk remembers its newest volume. At a start and before each slot's upload, the relay checks that the archive has it, and otherwise starts again. An id in the archive would be overwritten when two are merged.

**Tests.** `TestAnotherArchiveIsFilledFromTheStart` and `TestAnArchiveThatIsEmptiedIsFilledAgain`.

**Cost.** One more listing for each slot, and two bookmarks that v0.6.0 ignores. The first start after the upgrade lists every stored slot once. A slot that the archive has is no longer read again before its deletion.
