# T12: a gateway's key file survived its revocation (fixed unless the file is dated ahead and unused)

**Found by** the testers of the guards and of repair (models), on running relays of 5c96102.

**How it showed.** `revoke --keep` left an earlier file of the same second in force. A file dated 10 s ahead was refused, revoked, and then welcomed.

**Cause.** A revocation goes by the file's own date, in whole seconds.

**Fix.** `gateway authorize` returns only once its second is over. A relay that is shown a file before its date tells every relay when, and a revocation goes by that moment.

**What is left.** A file that is dated ahead, and that no relay sees before the revocation, is the same bytes as one that is made at its date. Only a new kind of authorization that names the builder's last revocation could tell them apart. That would need a relay in reach to make a key file, and would not help the files that exist.

**Test.** `TestTwoKeyFilesNeverShareADate`, `TestARevocationVoidsAnAuthorizationThatWasShownBeforeItsDate` and `TestEveryRelayLearnsThatAnAuthorizationIsOlderThanItsDate`. `TestARevocationVoidsAnUnusedAuthorizationThatIsDatedAhead` is expected to fail.

**Failed attempts.** None.

**Cost.** `gateway authorize` takes up to a second. Relays store up to 256 such sightings for a builder.
