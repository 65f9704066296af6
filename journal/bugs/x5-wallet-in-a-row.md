# X5: a row named the wallet as fee recipient

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** A trace that named the wallet had it as `proposer_fee_recipient` in the data API.

**Cause.** The row copied the trace.

**Fix.** From Gloas on it takes the proposer's address from the header, where it was put at validation.

**Cost.** Rows that are stored already keep the wallet.

**Test.** `TestARowNamesTheProposerThoughItsTraceNamesTheWallet` fails without the fix.
