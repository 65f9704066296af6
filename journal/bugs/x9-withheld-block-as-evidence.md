# X9: a withheld block counts in a report for slashing

A model found this by reading the code. It happens, and is what the manual promises.

- **What happens:** A node may import a proposer's second block and not broadcast it. A relay uses that block as evidence all the same.
- **Reproduced:** On three running relays, the nodes imported a first block and broadcast nothing. A second won, got no envelope and took 0.5 ETH of stake, and the relays made three reports. With one block they made none.
- **The proposed fix:** Require proof of broadcast.
- **Why not:** Such a node refuses the winner's envelope, so the stake pays. The report is all that cancels that debt, and the manual promises it for any block that a node has imported and shows. The report is true either way: it holds two of the proposer's signatures for one slot, and is made only if the winner took the stake and has no envelope.
- **Test:** Six cases of `TestAProposerIsReportedOnlyIfItsSecondBlockTakesTheStake` have a node that imports a block and has no peers. A report, with two true signatures, is made only if the same validator's second block takes this stake and has no envelope.
