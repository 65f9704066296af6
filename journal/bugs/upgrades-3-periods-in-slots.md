# upgrades 3: a fork that shortens slots ended traces early (fixed)

**Found by** a tester (a model), on running relays.

**How it showed.** The relays learned of a fork from 4 s slots to 2 s while they ran. A slot that was 95 s old got 410, under a `trace_retention` of 120 s.

**Cause.** The period was turned into a count of slots once, at the start.

**Fix.** It is counted afresh at each use. A search for the same mistake found a roster's approval, whose last slot was fixed as it was given. It now keeps its length beside that slot, which v0.7.0 ignores.
A first roster's `found_by` is turned into a slot once too, and stays so: it lasts ten minutes, and ending early only asks for `tollgate found`.

**Cost.** None.

**Tests.** `TestAnApprovalKeepsItsLengthWhenSlotsAreShortened` failed before. `TestTracesKeepTheirPeriodWhenSlotsAreShortened` needs the new form of the setting, so the tester's case `shorter-slots-end-traces` is what failed before.
