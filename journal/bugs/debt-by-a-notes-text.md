# A relay's name could decide a debt (fixed)

**Found by** a design review (a model), from the code.

**Cause.** A forfeit was weighed by searching its note, which ends with the relay's name. At a relay named `payments-1` any verdict was one on the payment, and so proved a debt for a block that the chain had imported.
With `blacklisted` in the name, no verdict proved one.

**Fix.** A simulator's words are read once, as they come, into a cause that the refusal carries and the forfeit stores. A forfeit from v0.6.0 or v0.6.1 has none, and its bytes are its name, so it is not rewritten. Only the words before ` (at ` are read.

**Tests.** `TestARelaysNameInAnEarlierReleasesNoteDecidesNothing`, whose first case failed at v0.6.1, and `TestAForfeitIsWeighedByItsCauseWhateverItsNoteSays`.

**Other searches of our own text.** `eth.IsMisfit` searched a refusal for a phrase, and now reads its cause. These are left:

| Where | Why |
|---|---|
| `Refusal.BeatenOn`, and the gateway's `Unread` | Their form is part of the builders' protocol |
| Sightings and kept gateways in the list of builders | Their notes hold only a key and a number, which a relay wrote |
| `doctor`'s advice on a beacon node, and a roster's note | They only choose what is shown |
