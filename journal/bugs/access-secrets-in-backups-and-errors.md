# A backup had the relay's admin secret, and an error could quote a key (fixed)

**Found by** a tester (a model), on running relays.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| With a backup's `voter.json`, a command at the admin port got 200 | The file was copied whole, and its `Run` is the secret until the next start | The backup gets another `Run`, and a checksum to match | `TestABackupCannotCommandItsRelay` |
| A key file whose secret stood before the `=` sent that secret to every relay | The parser's error quoted the unknown key | An error about a secret file has each run of 16 letters or digits taken out | `TestAnErrorQuotesNoSecretOfAKeyFile` |

**Cost.** None. A backup that an earlier release made has a live secret until its relay restarts, which the upgrade does.
