# The test of a corrupt table raced with a compaction

**Found by** the lead (a model), who ran the README's test command from a fresh clone on two cores of a busy machine.

**How it showed.** `TestACorruptTableGivesErrorsAndThenStartsAfresh` got no error from its first write. On busy cores it failed 11 runs of 280.

**Cause.** The test was wrong, not the product. Opening the database flushes its log into a second table, and Pebble compacts the two in the background.
When the compaction met the damage first, the folder was set aside and the write went to a fresh database.
A copy of the test that looked closer failed 25 times. Each time the folder had been set aside, all 5,000 records were written anew and could be read, and the copy did not count towards a quorum.

**Fix.** The test opens the damaged database with background compactions off, so the write is the first to meet the damage. Its assertions are the same.

**Tests.** That one. It passed 600 runs of 600 under the same stress.

**Failed attempts.** None.

**Cost.** None.
