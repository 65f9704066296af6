# O6: a one-way cut got the wrong direction, and then a green badge

**How it showed.** A tester (a model) watched the page of a cut's receiving end. For 4 s it named the direction that worked. It then said "Ready" above a red "Cut".

**Cause.** Both ends take a detour at first, and `link_cut` took any detour for an outward cut. The badge went only by the relay's own problems.

**Fix.** Status names a direction once the detour has lasted 8 s, as [the map does](cut-direction.md). The badge warns while the page lists a faulty link.

**Tests.** `TestACutGetsItsDirectionOnlyOnceTheDetourHasLasted` and `TestThePageShowsWhatWasSoldAndWarnsOfACutTowardsItsRelay`.

**After a restart.** Another tester (a model) restarted the sender during a one-way cut. No handshake could finish, so nothing passed either way, and the receiver named the direction whose wire was sound.
Neither end can tell that from a cut of both ways, since a relay answers no packet that it cannot read. Status now says that the way back may be at fault.
