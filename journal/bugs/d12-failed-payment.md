# D12: with no simulator, a bid whose payment fails can win (a limit)

**Found by** a reader of the project's records, and a tester of beacon nodes (models).

**How it showed.** Before Gloas, a listed builder's transfer with 21,000 gas to a contract fails, and its bid wins.

**Cause.** Whether a transfer succeeds depends on the recipient's code. A block before Gloas shows that only in its state and receipts roots, which nobody can check
without running it.

**Fix.** None is possible that takes the bids which the docs allow. Take two chains that differ only in whether the fee recipient has code, and on each a block with the same signed
transfer of 21,000 gas. It pays on the first and fails on the second. The blocks differ only in hashes: the state root, the receipts root, and so the block hash. A relay with no state cannot
recompute the first, nor the second once the block has any other transaction whose outcome it does not know. So it must take both or refuse both, and the first is an ordinary payment.
An invalid block is the same case: change one bit of a valid block's state root, and hash and sign it again. A simulator closes both gaps, and from Gloas on the access list closes the first.

A second developer (a model) went through what else a relay could go by.

| Source | Why it proves nothing |
|---|---|
| The Beacon API (ethereum/beacon-APIs 7a58b5a) | No endpoint gives an account, its code, a receipt or a call. A node runs a payload only inside a block that the proposer has signed, which is too late. |
| `gas_used` | A transfer with 21,000 gas uses all of it, whether it pays or fails. |
| `logs_bloom` | A transfer logs nothing before Gloas, and nor does a failure. |
| `receipts_root` | The last receipt can be written down for both outcomes. Its path in the trie needs the other receipts, which a submission lacks. They can be guessed only if every transaction is a bare transfer, and a cheat adds one call that logs. |
| Earlier blocks | They show what was sent to the recipient, and not whether it arrived. A transaction that the recipient signed shows no lack of code, since EIP-7702 lets it delegate to some, even within the block. |
| Rival bids' gas | A builder may give a plain account any gas. One could then have its rivals' ordinary payments refused. |
| The block after it is published | The beacon node calls it valid either way, so the builder cannot even be suspended. |

The tester's case cannot pass by any of these. Its mock chain has no accounts, and both of its bids have made-up roots, so a check of the receipts refuses the honest one too.
The bid that it wants refused is, field for field, the ordinary payment to a plain account.

**Tests.** `TestABlockThatPaysAndOneThatDoesNotDifferOnlyInTheirRoots` has go-ethereum run both blocks. `TestAPaymentThatFailsIsRefusedBeforeGloas` is expected to fail.

**Failed attempts.** Refusing both was built: before Gloas only a forwarded payment passed, with 25,000 more gas to create the account. The failed payment was refused. So were six kinds of
payment that go-ethereum shows to succeed, and on running relays the tester's case refused its honest bid too. It was dropped for three reasons.

- Every builder that pays directly would lose all its bids. By one outside study, half of mainnet's paying blocks do not use the forwarder.
- It trusts that the forwarder is deployed. On a chain without it the only payment still allowed would go to an empty account, so every bid would pay nothing.
- An invalid block would still win.

A floor on the gas was judged on paper. It would pass the tester's case, whose honest bid has 60,000. But it refuses ordinary payments, and a contract can revert with any gas.

**The safer default.** Leaving the simulator out of the settings was enough to run this risk. A relay now refuses to start unless it has one or says `simulator = "none"` (`TestARelayWithNoSimulatorMustSaySo`).
Commands that only read the admin address, such as `status`, still take the old file.
