# F1: a token holder left another proposer's slot unsold

**Found by a model tester.** It sent terms with builder preferences for 64 low keys and another's slot. All got `wrong_proposer`, and then every bid for that slot got 503.

**Cause.** The terms were set beside the cap's check of the proposer, so each sender got one of the slot's 64 entries.

**Fix.** Caps and terms share `checkProposer`, which comes before any write. The other entries come from the duties, an auction or a beacon node.

**Test.** `TestTermsThatComeForAnothersSlotChangeNothing`.

**Cost.** Terms that come with a cap get 503 too while the relay does not know the slot's proposer. A v0.6.0 relay in the network can still be used for this.
