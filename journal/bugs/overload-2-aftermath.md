# A collapse outlasted its load by several slots (fixed)

**Found by** a tester of limits (a model), on running relays at v0.7.0.

**How it showed.** Fifteen relays shared two cores, with 600 replacements a second and no fault. The three busy slots went unsold, and so did two to four calm ones.

**Cause.** [Overload 1](overload-1-lost-envelope.md) started it. Pulls then kept it up: they left whether or not the last was answered, an old one's reply had nearly every batch of cuts, and each cut was searched again for each reply.

**Fix.** A relay has at most 12 pulls unanswered by each way to a peer. Only a peer's latest pull is answered, and a batch is searched for spent cuts once a second. A backlog has a metric, and the health check `backlogged` takes the place of `cut_off`, which had blamed the firewall.
See [never collapse](../never-collapse.md).

**Cost.** A link that heals may be noticed 150 ms later. A reply may have cuts that were spent up to a second ago.

**Still so.** On those cores 12 to 29% of headers are refused, and 2 of 15 busy slots went unsold.

**Tests.** `TestARelayThatHearsNothingPullsSeldomAndIsSoonFreshAgain`, `TestABacklogOfRepeatsDelaysNoSale` and the tests of `core/inbox`.
