# gateways 9: a relay's last header can be missing from `offered` (fixed)

**Found by** a tester (a model). On running relays a header was given again after 34 others.

**Cause.** Offers were kept in order of their first times, and cut by place.

**Fix.** A repeated offer moves to the end. Gossip has 32 places of its own.

**Cost.** None.

**Test.** `TestARelaysLastHeaderIsListedThoughItWasAlsoItsFirst`.
