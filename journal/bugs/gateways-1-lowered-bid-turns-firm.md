# A gateway made a lowered bid firm (fixed)

**Found by** a tester (a model), on running relays at 1dbe5a1b, in two forms. Both broke P7, and need `--firm-before`.

| Form | Cause |
|---|---|
| A bid that waited out a short outage was timed after the wait, and so fell in the last second | The gateway read its clock once it had a stream |
| A retry of a replaced bid came back firm, if its builder had bid on another parent since | One `latest` stood for every parent, and any later bid overwrote it |

**Fix.** A bid is timed as it comes in, before any wait. It counts as having come no later than any bid with a higher sequence on its slot and parent (`gateway/arrivals.go`).
The same mistake had two more forms, which were found by reading: a gateway that is paused, and TCP frames behind one that waits for the first stream. What is read just after either is timed at its start (`gateway/stalls.go`).

| Option | Result |
|---|---|
| Keep only the highest replaceable sequence for each parent | Not enough. A retry and its lowering can wait out one outage, and wake in either order |
| Let any higher sequence, firm or not, keep a bid replaceable | Rejected. Two bids of the last second that cross would not both be firm |
| The kernel's time of a socket's last data | Not built. A large body keeps arriving as it is read |

**What is left.** A gateway knows only the bids that it has seen since it started. A replaced bid that is sent again in the last second, through another gateway, is firm.

**Also.** After a fork that shortens slots no bid was firm, since the welcome gave only the first slot's length. It now has a word for each change.

**Tests.** `TestABidThatWaitsOutAnOutageIsNotMadeFirmByIt`, `TestAReplacedBidIsNeverFirmWhateverCameBetween` and `TestBidsAreFirmInTimeAfterSlotsHaveShortened` failed before the fix.
