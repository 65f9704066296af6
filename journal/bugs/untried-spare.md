# A region that had had no copy counted as a spare

**Found by** `TestARegionsLossCostsFewDatesThoughTwoOthersHaveSlowDisks`, with about one set of dice in 40. Of 1,120 requests, 48 were refused and 207 took over 200 ms.

**Cause.** Bids are echoed only once stored while slow disks leave no region to spare. But a disk shows that it is slow only when it is given a copy. With those dice no bid went to eu-north until eu-west had been found slow.
For the next 300 ms eu-north counted as prompt, so bids were echoed early. Tokyo then died, and each of them needed a slow disk.

**Fix.** For 500 ms after a relay finds one more region slow, its dates are wary too. By then the region that stands in has had a copy, and its disks have shown.

**Cost.** In those 500 ms a bid is echoed only once it is stored. In that test's other two cases the wait's p90 went from 76 and 90 ms to between 85 and 105.

**Test.** `TestARegionThatHasHadNoCopyIsNoSureSpare` failed with 8 sets of 8, with 240 to 296 of 800 requests refused or late. It passes with 24 of 24.
