# The level at which a network starts

**Problem.** Several fixes change the wire, so they need level 7. Every network was founded at level 6. A new one would have served its first slots with those bugs, and then changed its roster to rise.

| Option | Verdict |
|---|---|
| Found at 6, and rise | The first slots lack the fixes, and so would most tests |
| Each relay founds at its own newest level | Relays of two releases, or a wiped one after an upgrade, would differ on a roster's level |
| The first roster names it | Chosen. It is in the fingerprint, so relays cannot differ. A file without it means 6 |

**Cost.** v0.6.0 refuses a roster that this release has assembled, until `first_level` is deleted.

The simulator's upgrades and the `upgrade` scenario now go from the real level 6 to the real 7.

**A mistake.** At first `roster refound` also wrote the newest level. A tester (a model) showed that a voter with `max_level = 6` then could not start, and the rest waited for it. A new founding now keeps the level that the network had reached (`TestANewFoundingKeepsTheLevel`).
