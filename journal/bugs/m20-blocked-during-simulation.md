# M20: a bid became the best after its builder was blocked (fixed)

**Found by** a tester of the core (a model), on running relays.

**How it showed.** In Gloas, a firm bid was in the simulator when `builders block` returned. It then beat an honest bid, and every relay gave the proposer `builder_not_allowed`.

**Cause.** Holders refuse a banned builder's copies, but from Gloas on the copies that were staged earlier count. Nothing looked at the list between the verdict and its announcement.

**Fix.** Validation asks again whether the builder may bid, as a staged bid's last step. A relay whose list has gone stale meanwhile refuses it too. A bid that passed before its relay knew of the ban counts as saved before it ([D14](d14-limits-of-trust.md)).

**Test.** `TestABidWhoseBuilderIsBlockedDuringItsSimulationIsRefused`.
