# M13: a voter that had missed an unblock withdrew a stored bid

A tester (a model) found this on d58c3e8c, with unchanged relays and mock nodes.

- **Showed:** A voter's links healed inward first. It heard of a new bid before it heard that its builder was unblocked, and cut it everywhere.
- **Cause:** Voters cut by their own list of builders, however old that was.
- **Fix:** A voter cuts a bid only once it has every decision that a quorum had stored when it first saw the bid.
- **Test:** `TestAVoterThatHasMissedAReinstatementCutsNothing`.
- **Cost:** A bid that is barred as soon as it is stored is cut a round of gossip later. Its proposer gets 503 meanwhile.
