# L16: a gateway blamed its relay for a body that it could not read

**Found by** a developer (a model), reading the callers of [G7](g7-panics-and-livez.md)'s fix.

**How it showed.** After one truncated body, the gateway's status gave a healthy relay a problem for 3 s, and bids went to a farther one. With one relay it was not ready.

**Cause.** A bid whose payload cannot be produced ends in an error, and every error counted as the relay's `unavailable`.

**Fix.** An error that is the body's own says nothing of the relay.

**Test.** `TestARelayIsNotBlamedForABodyThatCannotBeRead` fails without the fix.
