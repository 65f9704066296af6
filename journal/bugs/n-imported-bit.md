# A flipped bit in `imported.cbor` listed a removed builder again

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** A builder in the roster file was removed by command. One bit of its key flipped in one relay's `builders/imported.cbor`, and that relay restarted. The builder could bid again, at every relay.

**Cause.** That file is the relay's copy of the last roster's builders, and had no checksum. Its difference from the roster file passed for an operator's edit.

**Fix.** It has a checksum. A damaged copy counts as missing, so the roster file can only add what nobody has decided. An earlier release's copy gets its checksum at the first start.

**Tests.** `TestADamagedCopyOfTheLastFileCountsAsMissing` flips each bit, and fails without the fix. The tester's case and its control pass.

**Failed attempts.** None.

**Cost.** A key `sum`, which earlier releases ignore.
