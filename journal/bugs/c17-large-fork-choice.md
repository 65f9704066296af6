# C17: fork choice outgrew the limit on a reply

**Found by** a tester (a model), with 2,700 unfinalized blocks in Lighthouse's form. That is 9.2 MiB, and the limit was 8. Relays that restarted in turn then served no bid.

**Fix.** The reply is read one node at a time, and only the blocks in question are kept. Each part may have 1 MiB, and the whole may take a slot. A higher limit would only have put the failure off by some hours.
No other reply that a relay reads grows with the time since finality.

**Tests.** `TestAForkChoiceOfAnyLengthIsReadIfItsPartsAreSmall` and `FuzzForkChoice`.
