# When a repaired voter vouches for a slot

A slot's record has one bit, whole or not. Two bugs were in how that bit was earned: [upgrades 2](bugs/upgrades-2-one-voters-deletions.md) withheld it, and [upgrades 6](bugs/upgrades-6-restored-lists-partial.md) gave it falsely.
Both came from guessing what a refill had brought. The rule is now one: a slot is whole if the voters that vouch for it meet every quorum, whether it is open or was closed without proof. The options below were judged on paper.

| Question | Option | Verdict |
|---|---|---|
| How does a voter learn that a quorum was lost at once? | Its audit sees a quorum refilling | Only the first to finish sees that. The second then vouches |
| | The operator ran `recover` | Misses a second wipe between the first voter's recovery and the end of its repair |
| | It doubts its unseen slots until the others vouch | Chosen. Nobody stops doubting while the doubters are a quorum, so no order of events matters |
| How does it learn what was deleted? | A new field in the reply | Needs a new level, and a wiped voter forgets its own deletions |
| | Entries in the marks' sheet | Chosen. v0.7.0 merges and passes them on unread. A mark that no entry explains counts as a quorum's, as before |
| What of slots before a founding? | They are unseen, and get 410 | Right, but every new network would refuse its first empty slots |
| | They are empty until `found_by`, unless some voter has a record | Chosen. It is the assumption on which a network founds itself |
| Can the tenures of v0.6 become bits once, and go? | | Not yet. Their voters may be late or unseated at the first closing, so they are still asked, but by the same code as any other proof |

One case cannot be decided. Say that under v0.6.0 two voters deleted a slot, and one was then wiped and given a longer `retention`. Nothing on any disk tells that from one voter's deletion, and v0.6.0 itself lists what is left.
