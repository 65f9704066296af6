# Making a planned roster again undid the edits of its builders

**Found by** a tester of the operator's tools (a model), on running relays, with no fault.

**How it showed.** While a change waited, a member removed one builder from its file and blocked another. The file was then made again to correct an address, as the manual says. Both builders could bid again, at every relay.

**Cause.** Any change under one fingerprint counted as an edit. A fingerprint leaves out addresses, so the new file had the old one's, with the builders of the roster in force.

**Fix.** `tollgate roster next` writes a random `draft`, and only a change under the same fingerprint and draft is an edit. The draft is no part of the fingerprint, or of what peers are sent.

**Tests.** `TestAPlanThatIsMadeAgainIsNoEditOfItsBuilders` fails without the fix. The tester's case and its control pass.

**Failed attempts.** None. Taking a changed address for a new file was passed over, since a removal that was made in the same edit would then be ignored.

**Cost.** Earlier releases refuse a file with that key. Two runs of the command no longer print the same text, though they give the same fingerprint.
