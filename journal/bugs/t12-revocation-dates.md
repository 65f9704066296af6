# T12: a gateway's key file survived its revocation (fixed)

**Found by** the testers of the guards and of repair (models), on running relays of 5c96102.

**How it showed.** `revoke --keep` left an earlier file of the same second in force. A file dated 10 s ahead was refused, revoked, and then welcomed.
With a clock up to 5 s fast, the first fix made `revoke --keep` void a file that was made just after the kept one. That was a lead, which a unit test showed.

**Cause.** A revocation goes by the file's own date, in whole seconds.

**Fix.** Revocations have numbers, and a key file names the last one before it. It is good while that is the last, or while the last keeps it by its key. No clock plays a part.
Numbers go up by random steps, so that a mistyped one does not name a revocation that is yet to come. A dated file counts as naming none, so the first numbered revocation voids it, whatever its date.
What dated revocations voided stays void.

**Test.** `TestARevocationReachesEveryRelayAndIsNeverUndone`, `TestAKeyFileNamesTheLastRevocationAndNoDate` and `TestADatedKeyFileStillOpens`.

**Failed attempts.** Relays recorded when they were first shown a file that was dated ahead, and `--keep` had an exception for fast clocks. That spared files from a plain `revoke`, which then had to revoke twice, 5 s apart.
No rule on dates could cover a file that no relay had seen. Take a revocation at noon, and a file dated 13:00 that is first shown at 13:01. Either a fast clock made it at 11:00, or a right one at 13:00, and it is the same bytes.

**Cost.** After a revocation, `authorize` needs its number. It finds that in the folder where `revoke` ran, or takes `--after`. Neither command waits for a clock any more.
