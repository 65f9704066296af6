# D12: with no simulator, a bid whose payment fails can win (open)

**Found by** a reader of the project's records, and a tester of beacon nodes (models).

**How it showed.** Before Gloas, a listed builder's transfer with 21,000 gas to a contract fails, and its bid wins.

**Cause.** Whether a transfer succeeds depends on the recipient's code. A block before Gloas shows that only in its state and receipts roots, which nobody can check
without running it.

**Fix.** None is possible at a relay that has no chain state: the same transaction pays one recipient and not another. Nor can such a relay know a block to be valid. A
simulator closes both gaps, and from Gloas on the access list closes the first.

**Tests.** `TestAPaymentThatFailsIsRefusedBeforeGloas` has go-ethereum run such a block, and is expected to fail.

**Failed attempts.** Two were judged on paper. A floor on the gas refuses ordinary payments, and a contract can still revert. Taking only forwarded payments with gas to
create the account would work, but refuses every builder that pays directly, as the docs allow, and still lets an invalid block win.

**Cost.** None.
