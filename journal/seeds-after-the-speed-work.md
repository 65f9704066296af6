# Seeds after the changes to speed

Pacing, further copies, echoes, second opinions and top bids all changed after 2175d33c. These sweeps of fresh seeds looked for a promise that this broke. They are small, since they had six shared cores for 25 minutes, and would miss most faults that take one seed in several thousand.

| Commit | Kind | First seed | Seeds | Failed |
|---|---|---|---|---|
| 5b547794 | Collateral and replaceable bids | 750004170000 | 400 | 0 |
| 5b547794 | Collateral | 250004170000 | 400 | 0 |
| 5b547794 | Both, with yielding | 875004170000 | 400 | 0 |
| 5b547794 | Replaceable bids | 500004170000 | 400 | 0 |
| 5b547794 | Yielding | 125004170000 | 221 | 0 |
| 0f914e76 | Late Gloas blocks, every fifth seed | 62505230001 | 300 | 0 |
| 0f914e76 | All of those and reorgs, every fifth seed | 1937505230001 | 300 | 0 |
| 0f914e76 | Yielding | 125005230000 | 300 | 0 |
| 0f914e76 | Collateral and replaceable bids | 750005230000 | 300 | 0 |
| 0f914e76 | Collateral | 250005230000 | 57 | 0 |
| d0c2a32e | Collateral, replaceable bids and yielding | 875006100000 | 448 | 0 |
| 2175d33c | Simulators that disagree | 10000007000 | 30 | 2 |
| 0f914e76 | The same seeds | 10000007000 | 30 | 4 |
| d0c2a32e | Simulators that disagree | 10000009000 | 60 | 2 |

No seed lost a bid or gave a wrong answer. Three earlier failures were traced too.

| Seeds | Check | Cause | Did the changes bring it? |
|---|---|---|---|
| 10000007018, 10000007029 | `available`, `best-sold` | [Falling stake kept a bid waiting](bugs/falling-stake-keeps-a-bid-waiting.md). Fixed | No |
| 10000007007, 10000007011, 10000009033, 10000009043 | `best-sold` | [A lax simulator is swamped](bugs/lax-simulator-is-swamped.md). Open. Only the second was traced | No. The second and fourth also fail at 2175d33c |
| 250000000427 at 43ab6972 | `progress` | [A dead relay's launch filled the window](bugs/dead-relay-fills-the-window.md). Fixed for voters | The window is new. The old pacing was not tried with that fault |
| 750000000032 at a2e0f282 | `true-record` | Two disks of three were put back, as in [T11](bugs/t11-recorded-value.md). Open | No |
| 750000000670 at 43ab6972 | `right-time` | [A voter that is cut off keeps its time](bugs/cut-off-voter-keeps-wrong-time.md). Open | No |

A tester's cases for [the ration](bugs/refused-stake-fills-simulators.md) and for pledges after restarts were also played once on running relays of 5b547794. The sound bids were saved in 940 to 967 ms, and all 656 dated requests were served.
