# A refused bid that was sent again gave two winners for one date

**Found by** a tester of the core (a model), on running relays.

**How it showed.** A staged bid got 503, and came to the same relay again a second later. With no fault, 6 of 600 dates that were 45 ms ahead had two winners.

**Cause.** The first try's receipts still counted, though every relay had forgotten its attempt. The bid was therefore visible on its entry relay's stamp alone, one trip
after it left. A far relay had already proved that date from marks.

**Fix.** An entry relay keeps the final stamps of its withdrawn attempts while their slot is in the window, and sends them with the next try. It stamps that try's `Valid` 60 ms later than
the links need, which is further ahead than a date may be. It does so for every bid of a slot that was on sale when it started, since its last run may have tried them.

**Tests.** `TestOneWinnerThoughARefusedBidIsSentAgain` failed before the fix, with and without a restart, and has a mutant. The tester's case now splits 0 of 596 dates.

**Failed attempts.** The first version kept only withdrawn attempts. A second tester (a model) resent a bid that had failed with two regions' receipts, and 5 of 446 dates split. Every failed attempt is now kept, and the next
try's receipts are 60 ms later too (`TestOneWinnerThoughABidThatWasNotSavedIsSentAgain`, which failed before). Dropping old receipts was passed over, as a slow disk's bid needs them. Relays that all miss the second `Valid` for 60 ms can still differ, as in [C11](c11-two-winners-for-a-date.md).

**Cost.** Those bids are visible up to 60 ms later.
