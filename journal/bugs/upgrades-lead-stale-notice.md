# A stale notice took a delivery's value away (fixed)

**Found by** a tester (a model), by reading, and then shown in a unit test.

**How it showed.** A folder of an earlier release, such as an old backup, had only a notice that a block was published. The other voters had its row, with a value. After the folder was opened, every relay's row had none.

**Cause.** Notices became rows as the ledger opened, with a mark that outranks an earlier release's estimate.

**Fix.** They become rows only once the table has been compared with the voters', whose rows replace them.

**Cost.** Such a block is listed about a second later after the first start.

**Test.** `TestAStaleNoticeTakesNoDeliverysValueAway` failed before.
