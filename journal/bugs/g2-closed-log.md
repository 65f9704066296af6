# G2: a relay dies when its log's reader exits

**How it showed.** A tester (a model) closed the reading end of standard error. The relay died of SIGPIPE at its next line.

**Cause.** Go ends a program that writes to a broken standard error. systemd takes SIGPIPE for a clean exit, so `Restart=on-failure` would not have helped.

**Fix.** Relays and gateways ignore SIGPIPE, and the relay's unit has `Restart=always`. The unit was not run.

**Test.** `TestARelayServesWhateverBecomesOfItsLogsReader/gone` failed before the fix.
