# A follower took a healthy region for quiet

**Found by** a model developer, when `TestBidsGoToASpareAgainSoonAfterEveryDiskHasStalled` failed after an unrelated change. It had failed with one die of eight before.

**How it showed.** In a healthy simulated network, a follower in eu-west chose a fifth region for up to 6% of its bids. Each such bid sent its whole payload to four more holders.

**Cause.** A region is quiet once its news is 160 ms older than its round trip. That allows for gossip among voters, but a follower's news waits up to 70 ms more for its next feed.

**Fix.** A follower judges a region as of its last feed, unless that is overdue. It then chose a fifth region in none of 6,000 samples. Voters still do in up to 0.6%. A follower may now take up to 70 ms longer to find a lost region quiet.

**Test.** `TestAFollowerBlamesNoRegionForTheWaitBetweenItsFeeds`. The story passes with 16 dice of 16.
