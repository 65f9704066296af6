# G3: small requests with no key fill the memory

**How it showed.** A tester (a model) posted 9 KB of zstd with 35 MiB inside `slot`, `block_number` or `timestamp`. Three took a relay to 800 MiB.

**Cause.** A small field had no bound. It was buffered, copied, encoded again, and quoted whole in an error at four bytes for each.

**Fix.** The reader that lifts hex out of the text refuses any other string at 1 MiB, before the decoder has buffered it. The message and the payload's small fields are held to 64 KiB before a library sees them, whatever their shape.
A bound on strings alone would have missed a list of many, and the message that is looked up in a body already read.

**Cost.** An unknown member with a string of over 1 MiB is refused, where it was skipped.

**Tests.** `TestALongStringInASmallFieldIsRefusedWithoutBeingCopied` and `TestSmallFieldsAreBoundedWhateverTheirShape` failed before the fix.
