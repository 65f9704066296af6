# A holder ignored retries after one failed sync (fixed)

**Found by** a design review (a model), from the code.

**Cause.** A coordinator kept its write for 3 s, and dropped every later copy of that bid. That is as long as an entry relay tries. So where a needed region had no other voter to ask, one busy moment refused the bid.

**Fix.** If a further copy comes while too few holders are left, those that failed are asked again. The entry relay's retries set the pace, so a disk that keeps failing is not spun on.

**Test.** `TestABidIsSavedThoughEveryHolderFailsItsFirstSync`, which failed first. It has regions of one voter and of three.
