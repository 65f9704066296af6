# A cut within a region was reported as a dead voter

**Found by** a tester (a model), who cut one link in a region of three voters. Other regions said that no answer came from one end, or from the other, though both reached them.

**Cause.** Other regions take one neighbour's word for which voters answer. The probes that find cuts skip a voter that is thought to be down.

**Fix, in part.** `voter_down` now names both causes, and says how to tell them apart. `link_cut` is raised if a voter is cut from all its neighbours, but still not for that one link.
Probing such voters would tell. It was not built, since a relay that has just restarted may answer probes before its neighbours count it, and would pass for a cut.
