# C4: a node that held back its stream's headers was never asked what was missed

**Found by** a tester who read real clients' source (a model).

**How it showed.** The mock nodes sent a stream's response headers only with its first event, as Lodestar does. A reorg fell into a short gap, and every relay served the
old parent for over 2 s.

**Cause.** The head was read only once the response had come.

**Fix.** If the headers take over 50 ms the relay reads the head, and again every 250 ms until they come. The stream's socket counts for `CatchUp` from the moment that it
is dialled.

**Tests.** `TestANodeThatHoldsBackItsStreamsHeadersIsAskedWhatWasMissed`.

**Failed attempts.** None.

**Cost.** Four requests a second to such a node, until its first event.
