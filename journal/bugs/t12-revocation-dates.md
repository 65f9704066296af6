# T12: a gateway's key file survived its revocation (fixed unless the file is dated ahead and unused)

**Found by** the testers of the guards and of repair (models), on running relays of 5c96102.

**How it showed.** `revoke --keep` left an earlier file of the same second in force. A file dated 10 s ahead was refused, revoked, and then welcomed.
With a clock up to 5 s fast, the first fix made `revoke --keep` void a file that was made just after the kept one. That was a lead, which a unit test showed.

**Cause.** A revocation goes by the file's own date, in whole seconds.

**Fix.** `gateway authorize` returns only once its second is over. A relay that is shown a file before its date tells every relay when, and a revocation goes by that moment.
`--keep` spares a file that is at most 5 s ahead, if it is both dated and first shown no earlier than the kept one.

**What is left** has no fix while two things that the manual promises hold: a key file can be made on any machine, with no word from a relay or from `revoke`, and one that a right clock dates after a revocation is good.
Take a revocation at noon, and a file dated 13:00 that is first shown at 13:01. Either a fast clock made it at 11:00, or a right one at 13:00. A file is a function of two keys and the clock's reading, so it is the same bytes.
Every relay has then received the same bytes at the same times. The second file must be welcomed, so the first is. The test that is expected to fail plays both runs, and no rule can pass both halves. A revocation after the file's date voids it.
In the same way, a file of a fast clock that is shown before the kept one may be the older, so `--keep` voids it. A new kind of authorization that names the builder's last revocation would tell them apart, but would not help the files that exist.

**Test.** `TestTwoKeyFilesNeverShareADate`, `TestARevocationVoidsAnAuthorizationThatWasShownBeforeItsDate`, `TestARevocationThatKeepsAFileSparesLaterOnesFromTheSameFastClock` and `TestEveryRelayLearnsThatAnAuthorizationIsOlderThanItsDate`. `TestARevocationVoidsAnUnusedAuthorizationThatIsDatedAhead` is expected to fail.

**Failed attempts.** The exception for `--keep` also spared files from a plain `revoke` whose date fell on one of theirs, as a tester of that change (a model) showed.
The plain command now revokes again 5 s later: `TestAPlainRevocationIsLaterThanAnyFileThatWasWelcome`.

**Cost.** `gateway authorize` takes up to a second, and a plain `gateway revoke` up to six. Relays store up to 256 such sightings for a builder.
