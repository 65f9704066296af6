# L19: builders were told the stake of an abandoned branch

**Found by** a tester (a model), in the code. It was not shown on running relays.

**Cause.** The duties and `bid_caps` used the account that was audited last. A reorg that is undone opens no auction, and so audits nothing.

**Fix.** Of a slot's accounts, that of the auction on sale is used.

**Test.** `TestBuildersAreToldTheStakeOfTheBranchOnSale` fails without the fix.
