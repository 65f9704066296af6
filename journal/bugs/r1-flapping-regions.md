# R1: two flapping regions made the healthy ones refuse (fixed)

**How it showed.** Two regions were each cut off for 300 ms in every 600, out of step. The other three refused headers, and in two runs of three a slot went unsold.

**Cause.** A stamp that came to light after a cut made every relay void about 400 ms of dates.

**Fix.** [Voters' words](c11-two-winners-for-a-date.md) replaced voiding. A late bid is echoed from a later moment.

| `flapping`, seeds 1 to 3, side by side | Voiding | Words |
|---|---|---|
| Slots sold, of 21 | 21 | 21 |
| Headers refused by the three healthy regions | 1, 0, 4 | 0, 0, 0 |
| By the two that flap | 32, 33, 35 | 22, 14, 20 |
| Runs that broke a promise | 1 | 0 |
| getHeader in the burst, p99 | 157 ms, 149 ms, refused | 158, 171, 165 ms |

These runs showed the refusals, but not the unsold slot. With six networks on five cores at once, both builds saved no bid in the early slots and sold two or three of seven. That says nothing of either design.

**What is left.** The three healthy regions are a bare quorum. If their voters differ on a date, a relay waits for a flapping region, and may refuse. In the simulator that was 8 of 17,089 requests.

**Test.** The flapping cases of `TestHealthyRegionsGoOnSelling`.
