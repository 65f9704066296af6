# A relay that was cut off still refused a builder for good from its old list

**Found by** a tester of the clients (a model), on running relays and a gateway of 8308162.

**How it showed.** A builder consented to firm bids while its gateway's first relay was cut off. Every bid got `cancellations_disabled`, though the second relay would have saved it. A builder that was unblocked during a cut got 403 for its key file.

**Cause.** The fix of T13 covered only the check of a bid's builder. Consent and logins read the list whatever its age, and a gateway went by the terms of its first stream.

**Fix.** A relay that is not ready gives its reason in place of those refusals. Unless all of a gateway's streams say that the builder consents, it asks for the relays' status and believes the first that is in service.

**Tests.** `TestARelayThatIsCutOffDoesNotDecideConsentToFirmBids` and `TestARelayThatIsCutOffRefusesNoKeyFileForGood`, which fail without the fix.

**Failed attempts.** None. Taking any relay's yes was passed over, since one that is cut off would keep a withdrawn consent in force.

**Cost.** While a builder asks for cancellations and not every relay has its consent, one bid a second waits for a relay's status.
