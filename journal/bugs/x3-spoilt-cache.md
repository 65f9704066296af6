# X3: a forged dehydrated bid spoilt a gateway's cache

**Found by** a tester (a model), on real relays and gateways.

**How it showed.** A forged bid replaced a cached transaction. The builder's next bid was refused for its block hash, and not with `unknown_key`.

**Cause.** A key covers only part of an item, and the last item to come took it.

**Fix.** A key that has come with two items stands for neither. To drop it would not do, since a forgery can be sent twice. Nor would a check of the signature, since a trace can be replayed with other items.

**Cost.** For up to two slots, a bid that names that key must be sent in full.

**Test.** `TestAKeyThatTwoItemsShareStandsForNeither` fails without the fix.

**Second fix.** A tester (a model) showed that one body with a far slot stopped the cache's ageing, so a disputed key stayed unknown. The cache now ages when the slot goes back by more than one, too (`TestAFarSlotDoesNotKeepAKeyInDispute`).
