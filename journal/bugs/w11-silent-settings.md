# W11: settings that mean something else loaded in silence (fixed)

| Input | What it did | Now |
|---|---|---|
| `retention = "3m"` or `"1y6m"` | Kept bids for minutes | Refused: it could be minutes or months |
| `Retention` after `retention` | The decoder ignores case, and kept the last | Refused, for every key of every file |
| `data_dir = "~/data"`, or `$HOME` | Made a folder of that name | Refused, for every path |
| `max_stake_bid_eth` or `max_bid_eth` in gwei | Removed the cap | Over 100,000 ETH is refused, in the command too |
| `close_at = "-20s"` | Closed each auction before it opened | It must be after -8 s, and at most 12 s |

A least retention of an hour was the first idea. It would have refused `"16s"`, which tests use and which is not ambiguous. Expanding `~` would have moved a running relay to an empty folder.

A roster that relays have already saved still opens with such a value, since stored data must. Only the operator's file is refused.

**Tests.** `ops/config/slips_test.go`. Each failed before the fix.
