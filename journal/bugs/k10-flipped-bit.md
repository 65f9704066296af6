# K10: one flipped bit in `rosters.json` or `voter.json` stopped the network

**Found by** a tester of storage (a model), on running relays of 5c96102.

**How it showed.** A `0` became a `1` in one voter's record of the agreed successor. It told its peers, they saved that, and all waited for ever for a roster that did not exist.
A flip in `voter.json` put its highest slot 2,000 ahead, and after a reboot nobody served. Other flips ended the start.

**Cause.** Only invalid JSON counted as damage. A wrong digest made the voter no witness, but it still used and spread the records, since an older true file has a wrong digest too.

**Fix.** `voter.json` and each record of `rosters.json` carry a checksum of their own text. A file that fails it counts as missing. A `rosters.json` of an earlier release has
none, and counts as missing if the seal has another digest for it.

**Tests.** `TestNoFlippedBitOfTheRostersIsBelieved` and `TestNoFlippedBitOfTheSealIsBelieved` flip every bit in turn. `TestAStartForgetsWhatADamagedFileSays` has the two flips that were found,
and failed before the fix. `TestASealOfTheThirdReleaseIsTrusted` makes an old seal by editing a new one, and now takes the sum out too.

**Failed attempts.** None. A sum of the decoded record was passed over, since a field added later would make every stored sum wrong.

**Cost.** Each object grows by 73 bytes, which earlier releases ignore. Damage to a `voter.json` that an earlier release wrote cannot be seen. The first start rewrites that file.
