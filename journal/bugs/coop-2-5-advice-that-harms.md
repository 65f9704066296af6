# coop-2 5 and 12: two procedures left relays that could not serve (fixed)

**Found by** a tester (a model), following the manual.

**5.** For `url_not_listed`, status and the runbook advised `--url`, which replaces the URL that other proposers use. They now advise `--add-url`. `TestARelaySaysWhenItsURLIsNotTheNetworks` checks the advice.

**12.** The steps for systemd copied neither `builder-keys` nor `data`, and did not say that the unit forbids other folders. They now do. They have still never been run under systemd, and have no test.

**Cost.** None.
