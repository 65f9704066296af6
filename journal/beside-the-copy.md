# Agreeing beside the copy

## The problem

A dated request waited 50 to 90 ms for proof. Three trips came in a row: the copy, the receipt and the echo. A voter could not echo a bid until it was stored, since only the last receipt's stamp said when it became visible.

## The design

The entry relay dates a bid as it finds it valid. Voters echo it while it is being stored, and a relay serves the words' winner only once it has most regions' receipts.
`agreement.Winner` did not change, so neither did the argument for one winner. Stamped receipts, attempts, marks and `Overdue` are gone.
[Architecture](../docs/dev/architecture.md#from-the-register-to-a-header) has the rules.
