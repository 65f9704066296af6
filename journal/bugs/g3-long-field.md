# G3: small requests with no key fill the memory

**How it showed.** A tester (a model) posted 9 KB of zstd with 35 MiB inside `slot`, `block_number` or `timestamp`. Three took a relay to 800 MiB.

**Cause.** A small field had no bound. It was buffered, copied, encoded again, and quoted whole in an error at four bytes for each.

**Fix.** The reader that lifts hex out of the text refuses any other string at 1 MiB, before the decoder has buffered it. The message and the payload's small fields are held to 64 KiB before a library sees them, whatever their shape.
A bound on strings alone would have missed a list of many, and the message that is looked up in a body already read.

**Cost.** An unknown member with a string of over 1 MiB is refused, where it was skipped.

**Tests.** `TestALongStringInASmallFieldIsRefusedWithoutBeingCopied` and `TestSmallFieldsAreBoundedWhateverTheirShape` failed before the fix.

## Numbers and execution requests

A second tester took a relay to 424 MiB with a long number, and with a long `execution_requests`. Each bound above came only after the decoder had buffered the value.

One rule now covers every shape. The text that does not become pieces may take 8 MiB, and reading stops soon after that. Runs of white space are shortened before the decoder sees them, so they count for little.
`TestWhatIsNotBulkIsBoundedWhereverItStands` failed before. A block with over about 18,000 deposits must now be sent as SSZ.
