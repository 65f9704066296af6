# M15: suspicion did not cross a change of roster

A model found this by reading the code.

- **Showed:** In the simulator, a builder whose block of a roster's last slot was not imported had its next bid saved. Old members refuse such a header, and new ones sell it.
- **Cause:** Offers went by one roster's claims, and headers by the relay's own copy. A new member had neither.
- **Fix:** Each suspicion, and its end, is a notice for the next slot. Offers, headers and cuts all read the board, which a relay's rosters share. v0.6.0 passes such a notice on without obeying it, so no level is needed.
- **Test:** `TestASuspectOfARostersLastSlotCannotBidInTheNextRostersFirst`.
- **Cost:** Up to two notices of 114 bytes for each suspect.
