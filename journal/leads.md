# Suspected bugs that nobody has reproduced

Testers (models) saw these once in a random run, or read them in the code. None has a case that shows it at will, so none has a test.

## Seen on running relays

- Two Gloas bids at a healthy relay had no answer for 8 s, on overloaded cores.
- In Gloas the true head got a final `unknown_parent`, a second after a new block kept the parent hash. One voter of three had missed the event, and another had just been killed.
- A relay with a gap in its stream said `abandoned_parent` for the head's hash, about 40 ms after a reorg that kept it.
- One node's wrong proposer index gave five early bids a final `proposer_unregistered`.
- One `top_bid` frame was never sent after a reorg, on overloaded cores.
- A relay that woke from a pause of 10 s took 1.8 s to rejoin and refused a signed block, on overloaded cores. Nine more pauses were clean.
- After every voter is restored from before a key rotation, status says to start a relay that already runs on its new key.

## Read in the code

- A slot's story may say `delivered` for a block that never became any node's head, if the next slot builds on a late block that was never one of this slot's parents.
- Registrations' timestamps, read-back proofs and the epoch of the duties go by the relay's own clock. A wrong one may give a final 400 or 401.
- A node that needs over 5 s for 2,048 keys may never let a large batch register.
- A wait for attributes that is cancelled counts as one in vain, so that sender's next early bid is refused at once.
- With five or more voters, a dead peer's word that it awaits a leaver may keep a voter refilling while `REPAIR` is 0.
