# Two seeds with replaceable bids fail other checks than P7 (open)

**Found by** the simulator, in 800 fresh seeds at c5c913e4. A seed means the same run only on that commit, and neither has a story yet. The causes are read from the traces, and are not proved.

| Seed | Check | What happens | Likely cause |
|---|---|---|---|
| 500000300103 | `available` | A region's only voter refuses one dated request, since a better firm bid has fallen due | Two writes of 500 notices had just been made. Replies that leave notices out make nobody fresh, so that bid's deadline came early. These seeds ask for many more dates than others do |
| 500000300689 | `informed` | After a roster change and a cut of 6.5 s, a voter names a winner for a slot that began 8 s earlier, without that slot's terms. A proposer would be told `too_late` | The nodes of both rosters share one board, which forgets a slot's notices when the newer window moves. The older node still has the slot |
