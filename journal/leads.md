# Suspected bugs that nobody has reproduced

Testers (models) saw these once in a random run, or read them in the code. None has a case that shows it at will, so none has a test.

## Seen on running relays

- Two Gloas bids at a healthy relay had no answer for 8 s, on overloaded cores. A bid now [has a deadline](bugs/h2-unanswered-bids.md).
- After a pause of 9 s, a relay said `abandoned_parent` for a slot with no reorg, past its deadline. It [did not recur](bugs/x7-ancestor-called-abandoned.md) in 38 more.
- Healthy relays refused some dated headers as unproved while another relay exited or flapped, on overloaded cores.
- One bad blob delayed the unproven listed builders at its address by 0.5 to 1.7 s. Beaten bids seem to stay in the line for blobs, for up to 2.6 s.
- Four runs with two signed blocks, withheld payloads or failing disks at several voters sold half their slots or fewer.
- With failing syncs, bids that were past `retention` were logged as corrupt.
- A cold TLS connection over a round trip of 120 ms makes a request's date about 300 ms old. While bids rose, 15 of 39 such requests were refused.

## Read in the code

- Nothing scrubs an archive's volumes.
- Relays rely on three calls that the Beacon API has deprecated: the `head` event, v1 of `node/version`, and `GET blinded_blocks`. Lighthouse 9 sends `head` only as it imports a block.

## Explained

- Early Gloas header requests were slow, and then refused. They waited for the tables and asked again with their first date, until [R4](bugs/r4-early-gloas-headers.md) removed that wait. None of 72 now took over 98 ms.
- One round had two winners beside v0.6.0, just after a restart and a slow link. The odd relay ran v0.6.0, and the other on that release agreed with the four upgraded ones. That fits [E1](bugs/e1-lopsided-links.md):
  restarted behind slow links, a v0.6.0 relay was the odd one in 62 of 97 rounds. An upgraded one in its place was in none of 100, and no other relay ever was.
- Random runs leave up to three slots of ten unsold. Of five that were traced, two had a reorg in their last 600 ms while some relays reached no quorum ([Y1](bugs/y1-no-bid-after-a-late-reorg.md)).
  In three every relay had been down during a Gloas auction, and no node then vouched for its parent ([C15](bugs/c15-lost-preferences.md)).
- A follower failed one read of a registration near a move of seats. Two followers then made 4,133 reads through eight moves, while the registration kept changing. None was out of date, and 30 got 503:
  29 within about 0.2 s of a move's agreement, and one 2.8 s after it, at the follower that had just got the seat. A voter that has accepted a successor [refuses the old roster's calls](../docs/dev/records.md#what-a-relay-acts-on), as it must.
- Headers fell to a low bid for 20 to 250 ms after a pledge that had no verdict, while its builder kept lowering and simulations took 500 ms. A lowered bid goes whether or not its replacement is stored, unless it is the auction's last.
  In the simulator, with a lowering every 100 ms, the low firm bid was served at 30 to 38 of 300 looks when every pledge passed, and at 30 to 71 when one had no verdict.
  It was 119 to 136 if that one was a firm bid's, and 274 with no collateral. So the falls need no missing verdict. What one adds was not traced.
- Replacements wait for their signature check with no time limit. Each stream has one check in the queue at most. With a fake clock, checks of 1 ms and a two-core relay's share, the longest wait was 55 ms for 16 streams that never rest,
  1.2 s for 128 and 2.9 s for 300. It was not measured on running relays. A limit would refuse a lowering unchecked, and so leave the higher bid on sale.
- An upgrade under kills had not raised the level after 16 slots. A rise needs every voter to be ready and to have checked its bids, all at one time. With one of three running voters killed every 1.3 s, it did not come in 20 slots, and came 4 slots after the last kill.
  With a kill every 4 s it came in 6. It also came in each of 150 seeds of `TestUpgradesAmidFaults`.
