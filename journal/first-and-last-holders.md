# Who can vouch for a slot's traces

A4 to A6 showed 410 for rows that were on the disks. A voter vouched for a slot only if it was whole as the slot expired.

| Option | Result |
|---|---|
| Keep a tenure up to the last slot that had rows | Wrong, by reasoning. B is wiped after A's backup, and repair puts B's bid on A. A is restored. Both would vouch, and neither has the row |
| Date each tenure | It changes the wire, and so would not work until the level rises |
| Two kinds of claim | Chosen |

A bid's first holders are a quorum, and so are those that hold it as it expires. A list is whole if either kind of claim meets every quorum. The two are never added together.

A first holder's claim travels as a tenure whose members are not marked as voters. v0.6.0 can make no roster of those, and passes over it. After a rollback it drops the new fields of the stored record, and the slots that depended on them get 410 until the next upgrade.

These rules are tested on the ledger's own rig, under seeded faults in `internal/lab/aging`, and on real relays.
