# A parent's look-up could rest for 5 s after a node came back

**Found by** a tester (a model), reading the code. It was shown in a test, and not on running relays.

**How it showed.** A node that failed for 5.2 s was next asked for an auction's parent after 10.2 s. Until then the gas limit of bids went unchecked, and a root from before the last slot vouched for nothing.

**Cause.** The pause between tries doubled with no cap.

**Fix.** It stops at 500 ms.

**Tests.** `TestAParentIsReadSoonAfterANodeComesBack`, which failed before the fix.

**Failed attempts.** None.

**Cost.** Up to 28 look-ups in a 12 s slot for a parent that no node gives, where there were 10.
