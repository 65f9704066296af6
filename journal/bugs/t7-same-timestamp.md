# T7: a confirmed registration was replaced by a rival with the same timestamp

**Found by** the tester of the clients (a model), on running relays of 5c96102.

**How it showed.** A relay that was refilling gave 200 to ten registrations whose timestamps were taken. They replaced the confirmed ones everywhere.

**Cause.** The tie was checked against the local copy, and copies merge by bytes.

**Fix.** A registration that differs from the local one is checked against a quorum's before it is written anywhere.

**Test.** `TestARelayThatMissedARegistrationRefusesItsRival`.

**Failed attempts.** None.

**Cost.** A request with new or changed registrations takes one more round trip to most regions. A repeat costs no more.
