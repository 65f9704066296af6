# A quorum reserves the date of each change of terms

**Problem.** A failed change on a minority undid a later confirmed one (F2), and two signed rivals both got 200 (F3). Only the chosen options were built.

| Option | Outcome |
|---|---|
| Date every repeat anew | A write for each validator in each epoch. A failed change by a fast clock, or signed 10 s ahead, would still win |
| Reserve the date in the terms' own record | A failed reservation would carry the old value under a late date |
| Reserve it in a second record | Chosen. It needs no clock, and a repeat writes only if a reservation is outstanding |
| Choose among signed rivals by Paxos, as registrations do | Its merge differs from the one that v0.6.0 applies to dated records, so it would wait for a new level |
| Have each rival write a stamp and look for the other | Chosen. At most one succeeds, though both may fail |

v0.6.0 stores and merges dated records of any kind, so the two new kinds need no new format. It reserves nothing itself, so the rules cover changes made at upgraded relays.

A date alone did not tell two rivals apart, so a reservation [now has the value too](bugs/tied-repeat.md).
