# T10: a slot with over 500 bids could not be listed, and paging never ended

**Found by** the testers of the core and of the clients (models), on running relays of 5c96102.

**How it showed.** With 600 bids in a slot, every page had the same 500.

**Cause.** The cursor is a slot, and a page was at most 500 rows.

**Fix.** Without `limit`, a page of received bids has all of its first slot, and a row of the next if there is one. The documented paging then always moves on, and clients need no new parameter.

**Test.** `TestAPageGoesPastItsFirstSlot`.

**Failed attempts.** None.

**Cost.** Such an answer can have over 500 rows. One that would scan over 20,000 is refused with 413.
