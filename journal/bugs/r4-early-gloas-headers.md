# R4: a Gloas header that was asked for early in its auction took over 200 ms

**How it showed.** With no fault, over 1% of Gloas header requests took over 200 ms. They came early in the slot.

**Cause.** A bid was signed only on a read of a quorum's preferences from the last second. A loop made those reads within a third of a slot of the slot's start. Any other request made its own, and then looked for the winner again.

**Fix.** The slot's terms come in [the replies that prove freshness](../notices.md), so no header reads a table's quorum.
