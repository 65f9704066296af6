# The change-over waited for ever behind a lost disk

A tester (a model) changed two regions of five over from v0.6.1, and then wiped a third's voter. That voter waits to hear from a quorum without it, or from every voter, and two of those now spoke level 8. So neither release had a quorum.

The cure is to change the rest over, but `tollgate change-over` refused in every slot, with "the relay does not say which slots are on sale: 503". It took the old relays to be selling, since three regions' voters were up.

It now also gives up on them once its relay has been in step with no quorum in four slots running. A quorum that has only rebooted is back within two. A single reading of `staleness_ms` would be quicker, but a restarted relay has none, whether it is stranded or has just started.

On real relays, with the wipe in slot 3 and the command run in slot 5, the network sold nothing up to slot 14, where the run ended. It now sells from slot 10. The test is `TestARelayStopsThoughTheOldQuorumIsUpIfItStaysOutOfStep`.
