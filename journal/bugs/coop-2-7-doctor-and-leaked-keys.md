# coop-2 7 and 9: `doctor` passed a relay that served nothing, and the runbook kept a leaked key (fixed in part)

**Found by** a tester (a model), following the manual.

**7.** `doctor` said "fit to run" where `status` said NOT READY, since it made a warning of all but two problems. It now fails on each problem that stops a job. `TestARelayThatCannotDoAJobIsNotFit` failed before.
It still passes a certificate for another host than the relay's `url`.

**9.** The steps for a leaked `keys.toml` linked to a command that keeps the signing key, and left out how a stopped relay gets the new roster. The runbook now has steps of its own. No test plays them.

**Cost.** `doctor` fails at a running relay that still waits for the others to start, as its check of the links already did.
