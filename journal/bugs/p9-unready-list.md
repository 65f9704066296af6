# A block released on collateral with no lien

**How it showed.** A second reader found it in the code, and then had the simulator release two invalid blocks on one collateral.

**Cause.** A disk does not show whether a staged copy was pledged. A relay that knew a signed block only by such a copy asked whether its builder could pledge it now.
The answer was no while the list of builders had yet to catch up after a restart, so the claim named no pledge.

**Fix.** The question is now whether the value is within the builder's collateral, spent or not, and the claim waits until the relay can tell. It also waits for a quorum's replies, in case one knows that the bid passed.
Waiting for those alone was tried first, and failed when every relay restarted.

A review of this fix found [seven more breaches](p9-second-loss.md).
