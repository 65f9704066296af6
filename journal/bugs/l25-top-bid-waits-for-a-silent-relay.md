# L25: a gateway's `top_bid` waited 3 s for a silent relay

**Found by** a tester (a model), on running relays and a gateway. v0.6.0 has it too.

**How it showed.** With the first of three relays paused, a new subscriber had no frame for 3 s.

**Cause.** The gateway dialled its relays one after another.

**Fix.** It dials them all at once.

**Test.** `TestASilentRelayKeepsNoNewSubscriberWaiting` fails without the fix.
