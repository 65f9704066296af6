# A cleared builder's bid stayed passed over

Seed 500000000196 broke `P7-stands` at 2e1bacef: a relay said that there was no bid, though one was stored and nothing barred it.

The last slot's payload came late, so a quorum's nodes lacked it for 280 ms and its builder was suspect. Its bid was rightly passed over. Then a node imported the payload and cleared it.
A lane keeps a mark on each bid that is passed over, and the marks were out of date in two ways.

| Cause | For how long | Who could see it | Fix |
|---|---|---|---|
| Marks were not renewed once attestations were due | For good | Those who ask for the top bid. Proposers are refused by then | A parent that has a mark is judged for as long as it is in the window |
| Marks were renewed only every 10 ms | Until the first tick after that | Proposers too, who got the runner-up | A new notice brings the review forward, if there is any mark |

The first guess was the second cause alone. But the seed's wrong answers went on for 600 ms. With only the first fix, 2e1bacef gave one more on that seed, just after the relay had heard the news.
Each cause has a story and a mutant.

Judging every parent on every beat would be simpler, but would look up each live lane's builder for three slots where one will do.

A stake that resumes, or a branch that comes back, is not announced by such a notice, and may still wait for the beat.
