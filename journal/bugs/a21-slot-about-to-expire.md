# A21: a refilled voter vouched for the slot that was about to expire

**Found** by `internal/lab/aging`, in 4 of 200 seeds. It has not been run on real relays. Voters were wiped in turn within a slot, and its acknowledged bids were then denied, or listed as none. A longer `retention` just then made that last.

**Cause.** Audits restore nothing of the first slot that is kept, since voters delete it at slightly different times. A new disk learnt only how far the others had deleted.

**Fix.** A refill records how far its own audits have passed over bids, and the voter vouches for nothing before that.

**Test.** `TestARefillSaysWhichSlotsItLeftOut`.

**Cost.** After such wipes that slot gets 410 a slot early.
