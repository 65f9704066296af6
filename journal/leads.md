# Suspected bugs that nobody has reproduced

Testers (models) saw these once in a random run, or read them in the code. None has a case that shows it at will, so none has a test.

## Seen on running relays

- Two Gloas bids at a healthy relay had no answer for 8 s, on overloaded cores.
- One `top_bid` frame was never sent after a reorg, on overloaded cores.
- A relay that woke from a pause of 10 s took 1.8 s to rejoin and refused a signed block, on overloaded cores. Nine more pauses were clean.

## Read in the code

- A slot's story may say `delivered` for a block that never became any node's head, if the next slot builds on a late block that was never one of this slot's parents.
