# A missed slot turned into "refused" or "unsold" once its witness was gone

**Found by** a tester of the operator's tools (a model). It is what was left of V4.

**How it showed.** One relay refused a header and another served it, and got the signed block too late. With the second stopped, the story was a flat `refused`.
With the serving relay removed from the roster, it was "nobody asked for a header".

**Cause.** `refused` was exempt from doubt while most relays had records, and only the present roster's relays were counted.

**Fix.** The exemption is gone, and a relay that has left counts as silent for the slots before it did. Both stories now say `unknown`.

**Tests.** `TestASlotIsNotRefusedIfARelayThatMayHaveServedItHasRestarted` and `TestARelayThatHasLeftIsSilentOnTheSlotsThatItHad` fail without it. The tester's two cases and their controls pass on running relays.

**Failed attempts.** None.

**Cost.** With a relay down, a refused slot that has no block on the chain reads `unknown`, with the refusal as its cause.
