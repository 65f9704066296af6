# Suspected bugs that nobody has reproduced

Testers (models) saw these once in a random run, or read them in the code. None has a case that shows it at will, so none has a test.

## Seen on running relays

- `TestFaults` failed once with no violation, as P5 had no evidence (seed 980682786, on overloaded cores). Good runs of that scenario judge only one to four rounds of `settled_agreement`, so a slow one may judge none.
- Two Gloas bids at a healthy relay had no answer for 8 s, on overloaded cores. A bid now [has a deadline](bugs/h2-unanswered-bids.md).
- After a pause of 9 s, a relay said `abandoned_parent` for a slot with no reorg, past its deadline.
- Gloas header requests that came over a third of a slot early took 200 to 450 ms, and some were then refused.
- Healthy relays refused some dated headers as unproved while another relay exited or flapped, on overloaded cores.
- One bad blob delayed the unproven listed builders at its address by 0.5 to 1.7 s. Beaten bids seem to stay in the line for blobs, for up to 2.6 s.

## Read in the code

- A header request that waits for the tables asks again with its first date, which may by then be too old. That may explain the early Gloas refusals above.
- Relays rely on three calls that the Beacon API has deprecated: the `head` event, v1 of `node/version`, and `GET blinded_blocks`. Lighthouse 9 sends `head` only as it imports a block.
- A pause makes the cores count as full for 3 s, which may delay a large bid's retry by 2 s.

## Explained

- A follower failed one read of a registration near a move of seats. Two followers then made 4,133 reads through eight moves, while the registration kept changing. None was out of date, and 30 got 503:
  29 within about 0.2 s of a move's agreement, and one 2.8 s after it, at the follower that had just got the seat. A voter that has accepted a successor [refuses the old roster's calls](../docs/dev/records.md#what-a-relay-acts-on), as it must.
