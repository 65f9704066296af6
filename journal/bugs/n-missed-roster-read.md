# A relay that had missed a roster change read a quorum of its old roster

**Found by** a tester of the operator's tools (a model), on running relays.

**How it showed.** A voter's seat moved while it was down, and a new fee recipient was confirmed. In its first 0.4 s after a start, `validator_registration` there gave 200 with the old one.

**Cause.** The tables' calls named no roster, so a voter that knew of the change still made up the old quorum. Writes, the data API's lists and the builders' list had the same fault.

**Fix.** Each such call names its roster, and a voter takes part only if that is the newest that it knows of, before and after its work. A voter leaves the old quorum before it says that it has accepted a successor.

**Tests.** `TestARelayThatMissedAChangeFindsNoQuorumOfItsOldRoster`, `TestARelayThatMissedAChangeAnswersNoQuery` and `TestAVoterThatMissedARosterChangeConfirmsNoList`.

**Failed attempts.** None.

**Cost.** One more number in each call. Registrations and data queries can get `unavailable` while a change is being agreed, and until their relay has heard the outcome.
