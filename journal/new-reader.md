# A new reader

A model that had not seen the project read the README and `docs/`, at 94e0f3c5. It opened no code until it had written down its own account of the one-winner rule. It then added a stored field to a bid, by the recipe.

## The one-winner rule

| Question | Its account, from the docs | Against the code |
|---|---|---|
| What is the rule? | For each millisecond, each voter says once which bid leads. The winner is the highest bid that a quorum's echoes reach. A relay answers only if the words that it lacks cannot change that, and it knows the winner to be stored | Right, but for doubts. They can raise the winner, and the page had them only as a device for speed |
| Why can two relays not differ? | The winner is a function of words that never change. A relay bounds it from below and above, and answers only if the bounds meet | Right. The two bounds were a guess, since the page did not say how a relay knows that a missing word cannot matter |
| What if a bid is echoed and never stored? | **The page did not say.** It guessed that those dates are refused, and that voters go back to a stored bid at some time | Half of it. Holders first try to finish the copies, the echo falls 150 ms after the bid's date, and that region's bids are then echoed only once stored |

[The architecture](../docs/dev/architecture.md#the-one-winner-rule) now says all three. It also says that a bid has a date, as a request does, which the example had used unannounced.

## Adding a field

`GasUsed` took edits to four files, and every test that [the recipe](../docs/dev/add-a-field.md) names passed at the first try. So did those of `core`. With step 3 or step 4 left out, the test that the page predicts failed.

| Where it was lost or misled | Now |
|---|---|
| Step 7 sent it to a format that did not list a bid's items | The format lists them |
| It learned only after the last step that a released level needs more | The steps begin with that |
| With level 8 pinned as released, "leave the field zero until the network has risen" did not say how, and `newBid` knows no level. With only the tag, the tests of the wire and of old data passed, though the field would reach disks too soon | The page says where the level comes from, and that the field needs a test of its own. That step was read from the code, and not built |

## What the manual's rewrite lost

The README, the promises, their conditions and the known issues were compared with 78d699c4 and v0.6.1. The other rewritten pages were compared with 78d699c4, but for those on the lab.
No promise was weaker, no condition had been added, and no known issue had been dropped or softened. These were put back:

- In the README, that a block is hidden from other builders too, and that most Gloas proposers need a stake and a simulator.
- That repair keeps bids on a quorum while an archive is down, that bids deleted from a full disk count as lost, and that a removed relay keeps its bids.
- The bounds of three queues, the one exception to the rule of imports, and two rules of slots' records.

These differ from v0.6.1, and did before the rewrite:

| Where | What is new |
|---|---|
| P6 | The operators of the relays that hold a payload can read it. That was always so, but v0.6.1 said that only its builder could |
| P2's conditions | A relay needs a quorum within a round trip of 350 ms |
| P5's conditions | A relay also refuses if it does not hear that most regions hold the winner |
| P4's conditions | In slots under 12 s, a timely block no longer has a second past attestations. P6 is the stricter for it |
| P4's conditions | A block with an attester slashing is refused, or in Gloas waits for its votes, if any voter's beacon node says that EIP-8560 applies. Only the page on beacon nodes said so |
| `replaced_ms` | It is new, and is wrong if network time is. No page said so |
| P10 | It is new, and fails in four cases |
| T11 | It was an open bug, and is a trade-off. It no longer gives a wrong value, but a block that was bid once can now lack one |
| J3, C20, T15 | They are newly listed as open bugs. X11 and R13 each have a case that is worse |
