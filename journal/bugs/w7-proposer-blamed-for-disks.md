# W7: a page blamed the proposer for slow disks (fixed)

**How it showed.** Slow disks made relays refuse a timely request. The page said "the proposer was late", or "there was no bid".

**Cause.** There were two. Like requests were merged under the first one's time, so a timely refusal hid behind one from seconds before, and a late request looked nearest to the slot's start.
And any early answer of "no bid" outweighed every later refusal.

**Fix.** Merged requests keep the time nearest the slot's start. If that request got `unavailable`, the slot is `refused`, whatever others got. The cause names a slow disk if any relay had one, since no refusal says so.

**Test.** `TestEarlyAndLateRequestsDoNotHideWhatATimelyProposerGot`. Both of its cases failed before the fix.
