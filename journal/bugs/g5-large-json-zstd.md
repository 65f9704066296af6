# G5: a valid JSON bid of over 36 MiB was always `overloaded` (fixed)

**Found by a model tester,** with zstd, from an address that had no bid saved at the relay.

**Cause.** The inflater's window of 8 MiB is claimed on top of up to 42 MiB of text, and strangers had 44.

**Fix.** They have 52 of the 64 MiB. Proved builders can still evict them, since the standing that holds most gives way.

**Tests.** `TestAStrangersLargestBodyFitsBesideItsInflater`, at the limit and one byte over, and the case `large-json-zstd`.
