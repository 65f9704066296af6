# Registrations and the data API failed while one relay's own links were cut

**Found by** a tester of the core (a model), on running relays of 5c96102.

**How it showed.** A relay that reached its neighbours but no other region stayed ready, and answered 503 to every registration and query.

**Cause.** Next hops are found only between regions' voters, and a call's reply always went direct.

**Fix.** Every other try of a call goes by a relay drawn at random, first from its own region, and the reply comes back the same way. Probes of links do not.

**Tests.** `TestACallGoesRoundALinkThatIsCutEitherWay`, which failed before the fix.

**Failed attempts.** None.

**Cost.** Calls gain a field on the wire. Over a cut link a call takes one or more retries longer, and one with a large request or reply takes 3 s longer.
