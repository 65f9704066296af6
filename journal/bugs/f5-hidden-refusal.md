# F5: a refusal of terms hid a refused registration

**Found by a model tester.** A batch got its usual 401 for terms. Nothing said that a new fee recipient was not stored.

**Cause.** The handler returned the first of two errors.

**Fix.** The answer has the registrations' code and both messages.

**Test.** `TestARefusalOfTermsHidesNoRefusedRegistration`.

**Cost.** None.
