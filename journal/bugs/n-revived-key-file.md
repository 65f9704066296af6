# A later revocation revived a key file that an earlier one had voided

**Found by** a tester (a model) that read the fix of T12. A unit test then showed it.

**How it showed.** A file from a clock that was 4 s fast was shown, and revoked. `revoke --keep` of a file of the same clock made it good again.
So did any revocation that fell on its own date, such as the second half of a plain `revoke` for a file that was 6 s ahead.

**Cause.** Relays keep only the latest revocation, and its exceptions for `--keep` took no account of those before it.

**Fix.** A revocation first marks as void, for good, each file that the last one voided ahead of its date. Both exceptions are now in `core/trust`, and pass over a marked file.

**Tests.** `TestNoRevocationRevivesAnAuthorization`, which failed before the fix, and `TestAKeptFileStaysGoodThoughItWasShownLongBeforeItsDate`.

**Failed attempts.** None.

**Cost.** `--keep` cannot bring back a file that is void. The mark is an existing entry's highest version, so no format changes.
