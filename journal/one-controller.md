# One controller, and regions that yield

## The problem

The gap between launches was 87 ms of `osprey`'s tail. Five regions each launched about once a round trip, unevenly, and half of those launches were overtaken.
The window behind that backed off fully only for full cores, so a full interface stopped sales. [The manual](../docs/dev/storage.md#pacing) has the rules that replace it.
