# A31: freeing full disks made the freed slots' traces 410

**Found by** a tester (a model) of the operator's tools, at c3ed6385.

**How it showed.** Three disks were full, and two had been refilled since the oldest slots. The operator shortened `retention` and restarted them together, as the runbook says.
Those slots were then 410, with `trace_retention` at a year and the rows still on disk. It showed in 7 runs of 7.

**Cause.** A full disk does not wait for audits, and deletes by `Abandon`, which counts as a loss. That path never told the ledger, so the voter's tenure was cut back to the slots that it had retired before.

**Fix.** Both ways of deleting now have the ledger retire the slots first. The claim is still true: the voter has lost nothing so far, and gives each bid a row before it goes.
The tester's case passes with 400 MiB free.

**What is left.** A relay that cannot open its databases deletes before the ledger exists, so the fix does not reach it, and the case with no byte free still fails.
Keeping the tenure there was not built. The packs go before the index is open, so nothing shows whether a copy that repair had just brought lacked a row, and a short list could pass for a whole one.

**Tests.** `TestTracesOutlastTheBidsThatFullDisksGiveUp` failed without the fix. `TestTracesOutlastTheBidsThatAreDeletedToLetARelayStart` is expected to fail.

**Fixed** by [slots' records](../slot-records.md). A slot's proof is written seconds after it ends, so it no longer depends on how its bids are deleted, and the second test passes.
A slot that was never closed is still 410 if most voters delete its bids in order to start. That takes an outage of every relay that outlasts `retention`, and concerns its last two slots.
