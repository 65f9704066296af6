# `acts` left out commands that were refused early (fixed)

**Found by** two testers (models), on running relays at 1dbe5a1b. A `terms` command at a relay that was cut off, and the approval of a move that its relay could not sell as, left no row.

**Cause.** The first had no confirmed time to date its row by. The second was checked before it was noted.

**Fix.** Each is noted as refused, by the relay's best time. A roster file that the command itself rejects never reaches a relay, and has no row. Nor have `recover` and `found`, which run when no table can be written.

**Test.** `TestACommandThatIsRefusedBeforeItBeginsIsListedToo`.
