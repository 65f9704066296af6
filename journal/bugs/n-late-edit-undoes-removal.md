# A relay that was down during an edit of the roster files undid a later removal

**Found by** a tester of the operator's tools (a model), on running relays of 5c96102.

**How it showed.** Members raised a builder's cap in every roster file while one relay was down, and later removed the builder. When that relay started, the builder was listed again everywhere.

**Cause.** The relay took the edit as made at its start, and so as later than all that it had missed.

**Fix.** An edit that is found after a stop, or during a cut, is judged by the list as the relay last knew it. It is then a rival of the decisions that the relay missed, and the stricter stands. A new block is dropped if other files have made it meanwhile and it has been lifted.

**Test.** `TestAnEditThatARelayFindsLateUndoesNoLaterDecision`.

**Failed attempts.** Reading a quorum before the import, as a command does, did not help: the edit then overrode the removal knowingly.

**Cost.** Such an edit cannot loosen what was decided while the relay was away. Use `tollgate builders` for that.
