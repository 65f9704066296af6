# Edits of `close_at` and `replace_after` were ignored while a change was planned

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** With a file for a distant first slot installed, both were edited in it and every relay was restarted. A bid after `close_at` got 200, and a dead voter kept its seat. Status said nothing.

**Cause.** An edit applied only to the roster with the file's own fingerprint. The roster in force went on from its saved copy, which an operator has no way to edit meanwhile.

**Fix.** A roster takes those two settings from the installed file if that is its successor, as it already does with addresses and builders.

**Tests.** `TestEditsOfAPlannedFileApplyToTheRosterInForce` failed without the fix. The tester's case passes.

**Failed attempts.** None.

**Cost.** The two settings cannot be timed to change with the roster.
