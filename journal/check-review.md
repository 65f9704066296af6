# A review of the changes to the checks

Three checks passed real faults at 8133751, and two of their excuses had been added to make a run pass. So every change to a check
from ad17f53 to 8133751 was read again, by a reviewer who had not written it.

## Excuses that were taken back

| Excuse | What it hid | Now |
|---|---|---|
| f6f1364: `tollgate check` owed nothing for a parent that was announced while relays were down or starting | One run of `blackout` on 3e12890 passed, although it forfeits a slot on intact disks | The same history has 36 violations. `blackout` passes, and `blackout-at-opening` fails for its lost auction. All that remains is that "no bid" is a fair answer for an abandoned parent that no relay ever heard of |
| 65ecbf5: `progress` waited out a second clock that was a minute ahead | Two fast clocks moved every relay's window | Up to three machines run ahead, with their beacon nodes, and nothing waits for them |
| The simulator forgot a voter's announcements when it restarted | A wrong node's attributes were served | `P3-attributes` and `P2-fresh` count an announcement through any restart |

[The feed's rules](feed-rules.md) has the fixes.

## The other changes

| Commit | Change | Verdict |
|---|---|---|
| e290a30 | `available` judges a parent that is back at every feed | Stricter |
| e290a30 | P4 is excused if the publisher is out of reach and other nodes need over 500 ms to import the block | Looser. It is a condition of P4, and so a debt of the system's. b605235 narrowed it |
| e290a30 | A mutant is expected to break `available`, and not `true-refusal` | Sound. It must still be caught |
| dbb520a | A frozen relay is bound by its own feed | Stricter |
| b605235 | A relay's own node has 850 ms to vouch, and excuses are counted | Stricter |
| b605235 | `available` excuses a split over attributes if voters died before they could tell anyone | Looser, and sound. A story shows that the survivors cannot tell it from an even split |
| b605235 | `rejoins` excuses a follower whose last voter has just restarted | Looser. 26dcd27 replaced it |
| 26b8b6a | A lost disk is excused only by faults that keep it waiting | Stricter |
| 7ac53b6, 16a70fe | New stories | Stricter |
| 537f385 | A story's cuts are drawn another way | As strict. It still demands that no denial is given |
| 537f385 | `available` skips a proposer that asks after its slot has ended | Sound. Only a refusal is possible, and the question is which |
| 65ecbf5 | A reorg away from a parent with several auctions suspends `P5-agreed` for a second | Looser. It is among P5's stated conditions |
| 65ecbf5 | A voter's announcement settles a split only after 400 ms | Sound. The promise gives the same time |
| 65ecbf5 | A paused relay's timer fires once | A fault of the simulator's, and no check |
| 26dcd27 | `rejoins` checks again a second later if a relay had come back and a new fault has struck | Looser, but counted, and a relay that never came back still fails. Any fault anywhere defers it, which is wider than it need be |
| 8133751 | One mutant is caught by a story | Sound, though the quick sweep no longer shows that random seeds reach that rule |

The other commits to `internal/lab` changed the load or its fakes. Those to `e2e` added cases, or followed a message's new wording.

## What the new beacon nodes cost the checks

The simulator used to tell a restarted relay of every missed reorg at once, even with its node stalled. Now a relay is bound from
the moment at which it knows of the auction and its node can answer. While a node denies its blocks or has dropped its stream, its relay may refuse a parent that
is back on the chain. So may one that was down while a withheld payload came back. While a node denies its blocks, `available` also excuses
a refusal of a parent without its payload, since only the block tells a late payload from a withheld one.

## The changes after 8133751

Every altered or deleted test, mutant, check and excuse since 8133751 was read again, by a reviewer who had not written it.

### Weakened, and restored

| Change | What was lost | Now |
|---|---|---|
| Validation's test stopped asking whether a refused bid stays in memory | A real fault. A stranger's refused payload was kept, and the next bid with those bytes counted 0 of 6,038 as new, which evaded the daily bound on disk | The assertion is back, and a bid that is not staged is kept only once it is valid |
| `P5-agreed` excused any cut since the higher bid was offered | 8133751 judged such a round once the network had been steady for a second | The excuse ends after that second |
| `stake_refused` was excused after any unpaid debt | One orphaned block excused every later refusal | Only a debt on the chain counts |
| `available` excused a refusal while any beacon node denied its blocks | A follower's node has no say at other relays | Only a voter's node or the relay's own counts |
| `fair` thinned some floods of logged-in builders | A relay can tell those from the honest sender | They run at full rate. `fair` also has a mutant now |
| Admission's tests were replaced | Turns among auctions with several relays waiting, and three rules for unproven senders | Four tests |
| The flood test's proposer got an address of its own | A proposer that shares its address with a flood was judged only in the benchmark | Fulu runs both |
| The flood test's 800 idle connections and 800 subscribers became 30 to 300 | They cost their sender almost nothing, so a small machine is no reason | 800 of each |
| Ingest's tests dropped a bid's source | Admission charges by it | They assert the sender and its login |
| Two fuzz tests lost an invariant each | A header has its bid's whole trace, and no events orphan the head | Both are asserted again |
| A test of blobs that count as new was deleted | Nothing showed that the window hears of a bid's blobs | Validation's test does |

6,000 seeds passed with the narrower excuses. `TestFixedSeeds` now fails if no flood or envelope was judged.

### Looser, because the promise or the design changed

| Change | Why it stands |
|---|---|
| Delivery is owed only until a 24th of a slot before attestations | A later block cannot reach the attesters, and releasing it would leak the payload. The checks of secrecy tightened to match |
| The simulator has no `reboot`, and a reboot loses the open auction | A checkpoint on disk may be a snapshot's. `power loss` covers the case |
| A relay's own trouble can cost a builder its credit | Asking whose fault it was let a hanging simulator stop the auction |
| Pacing's tests are gone, with the 500 ms cap between grants | The window replaced those rules. The congestion stories keep their limits |
| The table of pieces may pass its limit by what one call adds, and its tests use 2 MiB | It drops a generation at a time, so a payload needs half the limit. A receiver asks a dead sender 8 times |
| A limiter's large new claim may lose to small old ones | The costliest claim goes |
| A starved relay may refuse, and the report's agreement ignores that | The fault is new. It must still name the same winner |
| A stranger whose share of the disks is spent is refused after its wait, and not at once | Its best bid now waits for room. The bound's assertions are unchanged |
| Any auction on a block that was once dropped counts as reorged | A lagging node may still have it off the chain. With the new faults of feeds, `available` excuses 0.61 refusals a seed, against 0.14 |
| A wrong root makes its parent doubtful, and a story catches that mutant | It is still not served, but random seeds no longer show that they reach the rule |
| `fair` keeps a flood with a new address for each bid to one small bid in 30 ms, if the honest sender is of its class | This is a miss of the system's. At full rate 18 of 500 seeds fail. [Limits](../docs/dev/limits.md#whose-bids-are-believed) states it |
| `available` counts a wiped voter's feed toward a quorum only 400 ms after it votes again | Until then it sends no tips, so no relay can know of that quorum. Seed 20360 showed it. The review proposed the change, and did not write it |
| `true-refusal` lets a relay call a parent abandoned if its own node, or a quorum's, turned back to a dropped block, or left the ancestor that the auction wrongly names | Those nodes really reorged. A second review found this change and the one above too wide, and both were narrowed as it said |
| On fewer than eight cores the flood test sends a fifth as many requests | The senders starved the relays. It has more kinds of flood than at 8133751, and now judges memory |

### As strict or stricter

- Agreement is judged amid crashes, pauses and starvation, and in regions with no voter. That is 18 comparisons a seed, against 6.5. `TestAgreement` used to assert nothing.
- Announcements count through restarts. Seats move in the checker only on a quorum's word, and fewer snapshots are spared.
- The audit has five more rules. Its second starts no earlier than the slot, as P4 always said.
- A bid's ID covers its payload. The tests of resending, of the allowance and of the transport's wire keep their assertions.
- No built-in scenario was changed. 17 of the changed and new mutants were run, and all were caught.

## The excuses of `stake_repaid`

They were read by a reviewer who had not written them. A debt that its block did not repay is excused in two ways.

| Excuse | Verdict |
|---|---|
| The script dropped the payload | Sound. It depends on the plan alone, so no relay can earn it |
| No envelope appeared, and none was owed | Sound for a recorded fault at every relay, and for a proposer that is late, signs twice or signs an invalid block. One relay that works voids it, and it never covers an envelope that underpays or comes late. It was too wide in two ways |

It asked only whether a relay's own node had the block in time. So it excused every loss when the proposer sent its block to relays alone, as `tollgate proposer` does.
It also excused a block that was broadcast in time and got its votes, but reached the relays' nodes late, although P4 promises that envelope. No other rule caught the second.
Both now fail, and each has a doctored history.

## After the last million

Every change to a test, check, mutant or CI step from f8f7db1 to e3f7ae5 was read by a reviewer who had not written it.

### Looser

| Change | Verdict |
|---|---|
| `available` counts a dead voter's feed only from when that voter could send tips | Right. The check already left out a running voter that had not yet voted again, and counted the same voter once it died. In seed 30583037 it never sent a tip. P3's conditions say so. It excused nothing in 27,989 other seeds |
| A parent is not "back at every feed" while a stall hides a node's turn from its relay | Right for a relay that has heard only that the parent went, since P3 forbids the header that the check demanded. **It was too wide**: any new head counted, and a stalled follower excused every other relay. Now the relay must be a voter or the one asked, and lack the parent. It is so rare that only its story used it, and none of 16,129 seeds full of reorgs |
| The flood test runs by itself and asks for no blobs | Right. Its floods and assertions are the same, and relays load the blob library either way. With both undone it passed four runs of four in each fork, beside other networks at a load average over 100, so the system's fixes are real |
| The flood test is skipped under the race detector | Right. Its relays never had the detector, and CI still runs it once. With the detector it failed two runs of four on that machine. In both, the test's own clients began 2 to 4.5 s late |
| A builder may skip a public blob without offering it | Right. Only a listed builder's offer makes a blob public, and strangers have a table of their own. Nothing tested that last part, and now a test does |
| A private gateway may read a body early | Right. The promise is that it sends no blob ahead, and `TestOnlyNewPiecesLeave` fails if it does |
| A region whose voters are only short of CPU is no longer raced | The design changed. Slow disks keep the old assertions, and a quiet region gains one |
| The alerts' test waits until the right set fires | Right, since a scrape can come before the fault is seen. The set must still be exact, but a wrong alert that clears by itself now passes |
| Tests with blobs wait up to 20 s for the library, and the blackout's test passes over slots with no preferences | Right. Neither skips an assertion. They no longer show a relay's first blob on a cold start |
| The report's targets for getHeader, and 45 ms for a simulator in place of 40 | They are the project's stated targets. Two others tightened, and one is new |

### As strict or stricter

- `P3-abandoned` binds a relay whose node leaves out a payload that it had announced with wrong attributes.
- `P5-agreed` no longer excuses an old cut, or a storm that spares the messages with stamps. One seed in twenty is a race, and its mutants are sought among those.
- `fair` thins a flood only if each bid has a network of its own. `stake_repaid` has the two narrower excuses above.
- A gateway's first bid must skip a shared blob at the first try, where it had five.
- CI runs the same tests in another order. The changed mutant removes the same rule.

### Found in passing

- A handshake now lasts up to an hour, and one false welcome with a key of low order spoiled it for that long. The key is checked first.
- A whole body that is staged early is refused in other words if its blob is wrong, so a builder that holds a blob can tell whether another bid has carried it.
  The time to check a blob already showed that. [The conditions](../docs/dev/conditions.md#p6) now say so.
- Seed 1000000022001 breaks P3, and has been given no excuse. [The feed's rules](feed-rules.md) has the case.

## The last fixes

Commits 7d5eaf3, 1806fca, 6463468, 9263a1c, a18432a and 0115d2e were read by a reviewer who had not written them. No test, rig, mutant or excuse became looser.
Each of the nine new tests fails with its fix taken out.

| Change | Verdict |
|---|---|
| The rigs of `headers` and `visibility` are held up only when a test says so | As strict. The old and the new both catch the removal of the two earlier rules about being held up |
| The mutant "a silent relay may have served the best bid" changes only the record made on a quorum's word | It is a smaller fault, so no easier to catch. `TestTheRecordIsTheSignedValueThoughTheServingRelayDies` catches it. Its search of seeds was not run again here |
| A stall excuses a refusal only if it hid the parent's return from a voter or the relay asked | Stricter. The story fails if a follower's stall counts again, but not if any hidden head does |

### Still open

- One relay's withdrawal of a staged bid is taken for every relay's. If the same bid also entered elsewhere and was served, and those relays are cut off together, the record is below
  what the proposer signed. A unit rig shows it with one reply that withdraws the bid. The record was as wrong before withdrawals were reported.
- A request that `headerDelay` holds is queued with the standing that its sender had when the hold began. It used to be read when the hold ended.
- No unit test covers a paced queue's longer rest on full cores. It also applies to the queues for proved clients and for signatures, by up to 20 ms a rest.

## The fixes since 5c96102

Every test, check, mutant and CI step that lost or changed a line from 5c96102 to fbcf3d9 was read by a second reader (a model), who had written none of them.

### Looser, because a fix requires it

| Change | Verdict |
|---|---|
| `AskExcuse` owes no header after 2 s of a 12 s slot, where it was 3 s. Two unit tests and a doctored history moved with it | Required by D10, and P4 says so. The simulator fails a header that is served later, and a payload that first leaves after 4 s |
| `available` excuses `Unvouched`, and a parent that only a follower's node has is served only there | Required by C2, and P3 says so. The excuse is counted, and holds only if no node in reach could vouch or a quorum is elsewhere. `checkVouched` is its counterpart. Any news at a feed in the last 400 ms counts as elsewhere if the slot has two parents, which is wider than it need be |
| `available` excuses a header that is refused for want of a beacon node | Required by D3. `P4-backed` is its counterpart. Unlike the other excuses it is not counted |
| One block is released for each proposer, and not for each slot | Required by D9, and P6 says so |
| 063407f: seeds and two stories give `recover --lost-disks` | Required by K15. Those networks used to come back with no operator. Asking for the command fails the run unless a quorum lacks its records |
| 9dddde7: `waiveIfNeeded` also waives for a snapshot whose voter has since written its rosters | The old check was wrong, since such a voter must wait. It also waives if no peer has recognised the snapshot, which is wider than it need be. A quorum with intact disks still gets no command |
| A peerless node's word counts as a broadcast, and ends a follower's duty | Only under that new fault. Other voters still owe the envelope |
| A failed simulator is no longer skipped by the next bid | Skipping it was [the bug](bugs/n-simulator-order.md). `TestAHungNodeHoldsUpFewBlocks` also lost a bound, which `TestRefusalsDoNotWaitForANodeThatIsKnownToHang` now has |
| The tests of `Confirm` wait for a record to be counted | The old assertion fails, since the record is now written after the answer. It must still be readable at once |
| An audit without one voter no longer settles | It must stay pending. The test still demands the second audit |
| A slot's story may be `unknown` after a restart, a gateway answers 503 for a bid that it has passed on, and a bid on overruled attributes is refused | The old answers were the bugs |

### Looser, and not by need

| Change | Verdict |
|---|---|
| c6b79db: the test of strangers' share of the disks runs its relays without the race detector | That is the form in which it was written, and its assertions are the same. With the detector it passed one run, which is too few to put that back |
| 7d6ab2a dropped the mutant "an ancestor's root vouches for no orphaned parent", and kept the rule | Little is lost. `TestAWrongRootDoesNotOutliveAReorg` fails without the rule |
| 8308162 and others hunt a mutant with a story, or among the seeds with turmoil | Each must still be caught, but ordinary seeds no longer show that they reach those rules |

### As strict or stricter

- fbcf3d9 fixes the order of events that a gateway's test had assumed, and keeps its assertions. CI runs the same tests with fewer at once, and gives the end-to-end tests under the race detector an hour in place of 30 minutes.
- C2's test called a node the backup and listed it first. It now lists it second, asserts more, and fails without the fix.
- 7d6ab2a's test of a root with another hash changed its input, as an older root is now doubted from the start. A new test has the old input.
- `abandoned_refused` no longer excuses a header served just after a restart. A calm change of roster no longer excuses a late delivery.
- `d.unserved` exempts only blocks that were exempt as equivocations, and new cases.

### Fixes whose tests had not been seen to fail

Each part was taken out in turn, and the tests of its package were run.

| Fix | Caught as it stood | Not caught, and now tested |
|---|---|---|
| D4 | A claim only once a node holds the block, the wait for votes, the block to every region, the envelope to a node that had refused | |
| A contested claim | Marking it, telling voters, gossiping it | Hearing of it by gossip or a vote, and a rival known only by its claim: `TestARivalThatOnlyPeersHaveSeenAlsoMakesABlockWaitForVotes` |
| Ailing nodes | The checks of fitness, and a proxy's 503 | That peers are told: `TestARelayWhoseNodesAilTellsItsPeersThatItCannotPublish` |
| The Gloas gas limit | The check itself | That a relay calls it: `TestABidWithAnotherBranchsGasLimitIsNotServedOnceTheChainsOwnIsHeard` |
| A disk's second start | Writing and reading the store's mark, and the tables' doubt | That a relay marks an old folder: `TestAFolderThatPeersKnowToBeOldAnswersNoQuery` now fails without that, or without the mark for a new folder |

The case that first showed T11's low row no longer got its higher header, because a cut-off relay now refuses a request with no date (C12). With a date that is a second old, and nothing else changed,
it passed, and still failed on 5c96102. Since a3db0cb that relay rightly never serves the higher bid, so the case now signs whichever is served, and wants exactly that value in the row.
A tester (a model) wrote that form, and another reader (a model) found it as strict. It fails on 5c96102.

## The fixes since fbcf3d9

Every test, check and mutant that lost or changed a line from fbcf3d9 to 959f16d was read by a second reader (a model), who had written none of them and changed none.

### Weaker, because a right fix requires it

| Change | Verdict |
|---|---|
| 9c4c92b: `available` asks for no attributes that a quorum overrules | P3 has said so since 5c96102. It is wider than it need be, since a dead voter counts though nobody heard it. Both of its seeds pass if only running voters count |
| 9c4c92b: a voter is stuck until 400 ms after its slow checkpoint | Required by [68ad0ef](bugs/n-unclaimable-header.md), and its seed fails without the 400 ms. It is not counted, it excuses any `unavailable`, and the conditions do not name this refusal |
| a3db0cb: the story of a dead relay signs whichever bid is served | Required by T11, as serving the higher was the bug. The record must still be what was signed |
| a3db0cb: the mutant "a staged bid is not yet valid" also sends its copies as valid | A larger fault, so easier to catch. Staged receipts no longer count, so the old one would show nothing. That was judged on paper |
| b65bbd0 dropped "at most one refusal waits at all" | Required, since not waiting failed valid bids. The bound was from aca9b62, and N11's own stands. No test now holds a refusal to 250 ms |

### Weaker, and not by need

| Change | Verdict |
|---|---|
| 9c4c92b: `available` asks only about an auction that some relay has | Its seed is a real refusal that the conditions do not cover. They excuse what is announced while every relay is down, and here one was up, and crashed 400 ms later. The excuse also goes by what relays have opened, so it would hide a bug that lost an auction everywhere. It belongs with C15, which is open |
| 2afcc28: C11's two-way cut went from 600 to 450 ms, with other timings | The old story should have stayed. It hides nothing: as it was written it has no split at 2afcc28 or at 959f16d, nor have the new ones with cuts of 600 or 800 ms |
| a3db0cb dropped the mutant "a bid that comes again is given time to be heard of", and kept the rule | Without the rule every `TestOneWinner` story passes, as do the tests of `visibility`, `replication`, `gossip` and `node`. Either it needs a test or it can go |
| b3f187d dropped the check that a query with a limit works in a very long slot | The old test passes whole at 959f16d |

The excuse for an auction that no relay has was then removed, only running voters now overrule attributes, and the old story and the query with a limit are back.

Of the four cases of `TestOneWinnerThoughAnIssuerStampsWhileItIsCutOff`, only the coordinator's now fails without voiding, and with one of its two seeds.

### As strict

- 2e31a8b changes no check. It gives the simulator a look-up that real relays make, and only for a row that has had a steady second to arrive.
- Four tests of `headers` stored a bid for a moment that was already proved, which now voids it. They expect the same answers, and a new test has the old order.
- Four tests of `visibility` now hear marks meanwhile. They fail if the grace moves by 1 ms either way, goes by the relay's clock, or ignores a hold-up.
- C11's expected failure is now a one-way cut at 15 timings. It shows what is left, and allows no other violation.
- D1's mock has another name and is still expected to fail. Its old name is now a test that passes.
- N9's case passes as it was first written, given the view's new fingerprint. The tests of N10, N11, N12, T12 and the old folder assert as much or more.

## The stake's scenario

`TestAProposerThatCountsOnlyStakeGetsItsEnvelopes` failed once, with seed 550860771 and no violation. All three of its proposers had told only the chain, as with one seed in 64, so P4 had no evidence.
The test now draws again for such a seed. A second reader (a model) found it as strict: it drops only runs that no relay could pass.

## The fixes since 3726ff9

Every test, check, mutant, condition and refitted case that lost or changed a line from 3726ff9 to e414f1d was read by a second reader (a model), who had written none of them.
Old forms of the tests were run against the new code. The refitted cases were read, and not run again.

### Weaker, because a right fix requires it

| Change | Verdict |
|---|---|
| Two stories of a missed reorg expect `unavailable` until another parent is announced, and the conditions say so of headers | The old `abandoned_parent` could be false. They still demand it afterwards, and that nothing is served |
| Three stories store their bid on wrong attributes with no acknowledgement | Acknowledging it was C6. It must still be stored, and the later checks are the same |
| A slow beacon node holds a bid for only 50 ms if the relay has a simulator, or the bid has the registered gas limit | Taking the others unchecked was [the bug](bugs/n-unchecked-gas-limit.md) |
| d7ff768: a slow node takes 800 ms in place of 1 s, and `TestAChangedGasLimitIsNotGuessedAt` sends its second bid later | The longer wait starved the sender's other bids. It is a real loss: a bid that used to wait up to 2 s for the parent now gets 503 once its auction is a second old |
| A second key at an address waits 400 ms behind a stalled upload, where the test demanded 1 s | That wait was part of S8. A new test holds an address to two uploads |
| The story of a relay that nobody hears now has it told of the higher bid first | The old one fails, since that relay no longer serves the bid. A new test has the old order and demands that |
| The mutant "a moment that was proved without a step is void" is dropped, and the rule kept | With the echoes its story has one winner anyway. `TestADateThatWasProvedWithoutAStepIsRefusedOnceThatComes` fails without the rule |
| The mutant of a silent relay is aimed at the new rule | Its old line is gone. It now removes nearly the whole rule and not a margin, so it is easier to catch |
| P5's conditions allow about 100 ms of dates to be refused after a late stamp, and S7's row has 1% to 9% of headers refused on full cores | Both came with the echoes, which end a wrong answer. The second was 0 at 3726ff9, and no test that is expected to fail shows it |
| An empty folder keeps the first roster's voters too, and two tests of an inventory's `Awaited` field are gone | That exception and that field were part of N13. The old tests fail, and the simulator has their stories |
| `first-slot-split` no longer demands that version 3 takes over | That was the bug. If it does not, one side must serve and the other refuse |
| `upgrade` may give `recover --lost-disks`, and lets a release with the same format start | Required by K15, and only if the status asks. All data must still be there |

### Weaker, and not by need

| Change | Verdict |
|---|---|
| 65dd547: `TestAVoterThatLosesItsSeatKeepsTheLeaversThatItAwaited` and `TestARosterThatOnlyGainsVotersIsKeptToo` keep their assertions, but no longer reach their rules | Their rosters now count as untraced, so both pass whatever is kept, as do their old forms. Three faults that they caught at 3726ff9 pass every test of `membership`: dropping the earlier leavers, taking a follower's word that repair is whole, and dropping a roster that only gained voters. The simulator catches the first. With an accepted handover in their set-up they catch all three |
| 15308b9 hunted the mutant "an unread bid is not outbid by one on other attributes" with a story, since a short sweep missed it | The sweep as it was written catches it at seed 678, in about a minute on three cores. The sweep is back, and the story stays as a test |

The two tests now have that handover.

### Conditions that are new, for behaviour that is not

These mend the documents, and fix nothing.

- P4's conditions list three cases in which no header is signed. The simulator already excused them.
- A bid on overruled attributes is refused only once its relay has heard the quorum. The old sentence promised more than relays did, and C6 stays open.
- Registrations and read-backs go by network time, even when that is wrong. They used to go by one relay's clock.

### As strict or stricter

- P5 has lost its condition on links, and the simulator its excuse for it. C11's expected failure is now a test, with the same 15 cuts. [Its entry](bugs/c11-two-winners-for-a-date.md) names a gap in the argument that no run has shown, and that the conditions do not mention.
- The expected failures of N13 and N14 are now stories in the simulator, which runs the code that their fix is in. C7's demands an acknowledgement, and what is left of C7 has its own.
- `known-6` signs whichever header is served, and wants that value in the row. It fails on 5c96102, by its author's run. `known-6b` has the higher value.
- A block is bid again as soon as relays die, and not a second later. The simulated disk keeps how far it is whole, as a real one does.
- The rigs of `headers` and `visibility` echo each step, and expect the same answers.

### Time and chance

The new unit tests were run 12 to 60 times each under the race detector, four copies at once on two cores, and none failed. The new stories have fixed seeds and no real clock.
Two of the gateway's new cases wait on a real one, for up to 10 s a frame. `TestANewcomerThatRunsFollowsACorrectedPlan` runs real relays, and passed three times in three on two busy cores.

The echoes were later [taken out](bugs/c11-two-winners-for-a-date.md). The tests, mutants, excuse and conditions that came or went with them are again as they were at 3726ff9.

## The changes since e414f1d

They were read up to d4389a9 by a second reader (a model), who had written none of them. It then changed the tests and excuses that are named below.

| Change | Verdict |
|---|---|
| d4389a9 takes the echoes out | As strict as before them. The simulator's mutants and its check of agreement, the stories of C11 and T11, the tests of `headers` and P5's wording are byte for byte as they were before 65ea5fd. It is weaker than e414f1d, since C11 and part of T11 are open again, and the README says so |
| 832351b: the ration's tests lose two rounds of bids | Required, since one round was [the bug](bugs/n-ration-after-a-stall.md). They still fail if no ration starts, or if one starts with idle cores or for an unfinished upload. Nothing showed that one round tightens a ration that has begun, and the test of its end passed with no ration at all. Both are now asserted |
| 832351b: two tests of former rosters | Stricter |
| 3399d1d: the top bid's test has five relays, and the fourth gives the bid | Stricter for that fix, but the last relay was no longer tried. Now both are |
| `TestBeatenBidsWaitWithinTheirSendersShare` | It fails without its fix. But it passed with the shares doubled, with no bound on a class, with one pool for both classes, with one account for all addresses, and with a stranger spending a listed builder's share. It now fails for each |
| S7's expected failure leaves out the line for blobs | Its result stands, since all 14 builders' blobs are in hand after 130 ms and the line starts at 400 ms. It now asserts that. A second test has the real line, and the best bid takes 5.5 s. Neither shows the refused headers of S7's row, which only running relays have |

### Three excuses, narrowed

| Excuse | It was | It is |
|---|---|---|
| A stuck disk | Any `unavailable`, after any write that began on a slow disk. It was not counted | Only the refusal that names the disks, after a write of over 500 ms, as P4's conditions say. It is counted. Seed 300003531 still needs it |
| A quorum is elsewhere, in `canVouch` | Any news at a feed in the last 400 ms, if the slot had two parents | Only a head that had another block in the parent's place in those 400 ms |
| The operator's command, in `waiveIfNeeded` | Given for any snapshot in the quorum | Given only once a peer has recognised it. In 1,000 seeds that were made to restore many snapshots, 7 quorums got it for that reason, and 22 now came back without it |

The second change failed one of 1,500 dense seeds, 1000041000489, and so part of the old excuse stays, for bids only (`lostItsAuction`).
An unread bid that is beaten in the served auction may still be meant for a rival one, so P1 forbids `outbid` and it waits there. When news put that rival in doubt, nobody vouched for it, and the bid got `unavailable`.
That bid could not have won. The refusal's text blames the parent, though another auction on it was being served.

With all three changes, 1,000 seeds from 440,000,000 and 2,000 dense ones from 1,000,042,000,000 passed. Before `lostItsAuction` was added, so did 1,500 from 410,000,000, and 1,000 that were made to have only slow disks.

### A second reading of those changes

Another reader (a model), who had written none of them, read bcfad61, 0a201cb, 59c3791 and three refitted cases. The cases were read, and not run again.

| Change | Verdict |
|---|---|
| bcfad61 | Stricter. Every old assertion is kept or implied, and the shares are now numbers in the test, so a changed constant fails it |
| A stuck disk | Stricter. It needs all that the old excuse did, and more |
| The operator's command | Stricter. It is given in fewer runs, and never sooner |
| `lostItsAuction` | Within the old excuse, which covered any slot with two parents while a quorum had news. It is wider than its reason, as it does not ask whether the bid was unread or beaten |
| A quorum is elsewhere | Stricter, but for one case. A head that was left in a deep reorg of a later slot also excused a slot with one parent, which the old form judged. The old condition of two parents is back beside the new one |
| 59c3791 | It changes no check, and but for that case it describes the two commits truly |
| `known-6` | As strict. The row must have exactly the value that was signed, and the control must still get the higher bid. The cut-off relay need no longer serve that bid, which was the bug |
| `first-slot-split` | Weaker, because the fix requires it. If version 3 takes over, every old check runs. If not, one side must deliver and the other refuse. It no longer reaches an agreed roster whose first slot is far ahead, which only the repository's tests of K9 cover |
| `upgrade` | As strict for a release with an older format. The marker is read before the new release starts, and any error in reading it demands the refusal. A release that wrote format 3 itself is not checked at that step |

## The changes since 694644c

A second reader (a model), who had written none of them, read them up to 9f236d50. It read the diffs of the promises, both checkers, the simulator's rules, stories and mutants, and the tests below.
The deleted tests of `visibility` and of roster ids were matched to their successors by name only. Of the scripted chain and the load generator it read only parts.

### Made strict again

| Change | Finding |
|---|---|
| Both checkers took `not_needed`, `replaced` and `stored` as a decision on any bid | A relay could have dropped the best firm bid with one of those. They now count only for a replaceable bid, and a doctored history failed before that |
| `TestRepairIsZeroOnlyWhenEveryBidIsSafe` spared one more disk (7bca6ba0) | No entry gave the seed that needed it. It passes 150 seeds with the old faults, which are back |
| `TestABidOnARootThatOnlyItsBuilderHasSeenIsNotOutbid` had the root announced after 250 ms | It passes 30 seeds with the old 300 ms, which is back. Its bid now names its root, but the old case remains as C7's expected failure |

### Weaker, and left

| Change | Finding |
|---|---|
| P5's wait is 400 ms, and was 180 | The price of ending C11, whose condition about failing links is gone. The checker still demands 99% of answers in 200 ms |
| A relay that was held up binds only dates from when that began, and undated requests wait for no proof | Both promise less than the conditions or the code did (R11, R2). P5's own window of 150 ms is unchanged |
| The simulator excuses a header refused because "beacon nodes disagree" | A new excuse. It needs a higher bid acknowledged on a minority's attributes, where a lower one used to be served. The lost slot is C6's expected failure |
| The target for getHeader is 80 ms, and was 50 | It was set for the echo beforehand, and the echo [misses it](bugs/c11-two-winners-for-a-date.md) |
| `TestANodeThatChecksNothingIsNotBelieved` is gone (D1) | Its node called itself Lighthouse, and such a node is still believed. The successor covers only unknown clients |
| The lab's streaming builders name their root | Runs under load no longer have a stream that names none. Half of the simulator's builders still do not |
| `TestBlockThatLaggingNodesRejectedIsDeliveredWhenSentAgain` has slots of 12 s, and had 2 s | With 2 s it fails at its 22nd seed, where the rejection takes 1.44 s and the second try is too late to be owed. With 12 s it passes 60 |
| `TestBlameWaitsForANodeThatHasTheBlockInHand` | Its first answer may now be "unproven", and the verdict is demanded of a later call. Two cases no longer blame the builder |
| The report leaves out auctions with replaceable bids from bid-to-everywhere and the value served | They have figures of their own for time, but none for value. Only the two `replacing` scenarios have such bids |

### As strict, or required by a fix

| Change | Finding |
|---|---|
| `burst_agreement` | Stricter on the whole: one split fails, even amid faults of links. Requests over 150 ms late were always outside P5. The allowance of 1 in 100 now lasts 4.5 s after a wrong clock, as network time's condition does. Both limits now have a doctored history |
| `serveUnheard` waits until its relay is fresh for 220 ms | Without that the relay refuses before the story begins. A raise may now be refused there, so the new case of a tie carries the old demand |
| `upgrade.toml` ends its burst at 0 ms | With 400 ms a run sold 16 of 16 slots and broke nothing, but did not test P5. So this adds a check |
| The mutant of a paused reply | The rule remains, and a unit test has both of its sides |
| The mutant of the tables' catch-up | It was never in a committed list. Its rule [only saves time](tables-standing.md) in the simulator |
| Blame (4baf2585) | The cases of the four deleted tests are in `trial_test.go` and the simulator. A node's refusal no longer acquits if another passed the block or engines blame the payload, as W1 requires |
| `blocksim` | Two tests moved to the queue, and the strangers' one now bounds the wait. A lone node that hangs gets no retry, on purpose, and a test says so |
| The ration's six tests | Each has a successor in `gauge_test.go`. Late timers alone no longer hold bids back (R5), and a better bid may overtake an upload. S7 is still expected to fail |
| The excuse `OutOfOrder` | It needs a replaceable bid, that refusal, and a later bid of the same builder |
| Builders' confirmation, dated revocations, edits of the file, roster ids and c-kzg's loading | Each went with its mechanism. The expected failures of T12 and T14 have plain successors |
| `repair` | Every old test remains, though they have changed files |
| `bidAgainWithout` waits 50 ms before its first header | A spare region has the bid acknowledged sooner. P2 allows 400 ms, and the demands on the record are the same |
| `read_back` counts a wrong `expired` | Stricter |

The scenario `flapping` seldom judges P5's settled winner, because those rounds mostly come after headers close. It judged one in each of two runs of four slots, and none in a run of seven.

Another second reader (a model) read the three new stories of `rare_test.go`, the added cases in the proof and record stories, and the ledger's test that now deletes `slots/`. It ran nothing, and found each as strict.
N20's expected failure had gone from 1,000 notices to 3,000, so 1,000 is back as a case that must pass.

## The changes since 183905d4

A second reader (a model) read the changed tests, checkers, scenarios and promises up to 919ea3f3. The findings describe that commit.

### A breach of P9

A relay that knows a block only as a staged copy names it as a pledge only if its list of builders covers the bid. A list that has yet to catch up covers nothing, and a signed block does not wait for it.
So a holder that has just restarted claims the slot with no pledge, and no voter takes a lien. In a story that emptied that relay's list for 130 ms, two invalid blocks were released on one collateral.
No seed can find this, since the simulator's lists are always ready and outlast a wipe.

Claiming only once a quorum has replied mends that story, but not one in which every relay crashes. Both pass if the relay can see the recorded collateral meanwhile. Neither was run on real relays.

### Weaker

| Change | Finding |
|---|---|
| `checkRecord` lets a row be a lower replacement of the signed bid | That is needed only if the replacement was served or announced. With that condition added, the simulator's tests pass |
| `Honest()` leaves out a bid that was refused for its proposer's terms | `terms_kept` proves each such refusal. The audit has no such rule, and so excuses them unchecked. Neither checker judges a proposer's wish for simulated bids |
| An invalid bid may be served within its collateral, and `stake_repaid` excuses its sale | Collateral requires it. P9's rules bound it, and gossip and `outbid` get no excuse. The highest invalid bids of `executed` still exceed the collateral |
| T11 is a limit | Its reason holds where a stranger was served another value. The silent relay is a trade-off, since a note of every header would cost up to 180 ms |
| N20 and R10 are limits | Some burst is always too large, but 8,000 is the size of our page, and 16,000 passed. R10 is a trade-off against reboots, as its row says |

### As strict

| Change | Finding |
|---|---|
| Tests on a fake clock | Their assertions and sizes are the same. In memory they skip the listener's limits on connections, and their time limits no longer count work |
| `…TwoValuesEnteredAtOnce` | It now covers only a block that pays more than it bids. The old case, with a dated request, is still expected to fail as `…NothingMarksTheHigher` |
| `checkOutbid`, and a row that is not inferred | Stricter |
| Replays at a gateway | The deleted cases had no sequence. Such a bid is now refused, and a test says so |
| Bursts of notices | 3,000 and 8,000 must now pass, and 60,000 is expected to fail |
| C6, C7, C13, C15, D13, K16 and N1 are limits | Each reason agrees with its entry |

Reading found no way for a pledged bid to outbid a firm one, for a staged copy to get a bid acknowledged, or for a pooled buffer to be used after its return.

## The changes since 919ea3f3

Another second reader (a model) read the last fix to P9, and found [seven more breaches](bugs/p9-second-loss.md).

### The collateral seeds

Their simulations had been shortened after 3 of 1,200 failed. The first version was not kept, so we rebuilt it from the journal, with 100, 300 or 700 ms. Then 7 of 1,200 failed, and none by a wrong answer.

| Seeds | Cause | Outcome |
|---|---|---|
| 2 | A verdict came after the last slot, when the script had stopped the chain. The relay rightly doubted its clock | The script was wrong. The chain now goes on, the slow simulations are back, and no excuse was added. That left no seed in which the chain stops during a pledge, so every other thousand now plays the earlier script |
| 3 floods | The honest bid's own run, slowed by the others, used up most of the 1.2 s. In one, 11 blocks ran on a simulator that carries 4 | Floods keep simulations of up to 100 ms, so `fair` is not shown for slower ones |
| 1 flood | A believed bid waited 1.7 s behind higher invalid ones, since it is passed over only after three blocks' time | The same |
| 1 | A late proof of a date's winner | [Fixed](bugs/notices-cost-a-date.md) |

### As strict

| Change | Finding |
|---|---|
| `TestBidStreamsAreBoundedInNumberAndTime` | Its body has never changed. Its streams now share an address with the refused request, so it tests the limit for one address, and another test has the total |
| `eth/usual.go`, `eth/jsonhex.go` | Each is fuzzed against the general path. No field that the lifter leaves alone can validly hold 16 KiB of hex |
| The excuse for a stale sequence | It needs a later bid in the history |
| The excuse for a replaced bid under wrong clocks | It covers only dated requests, as P7 says |
| The excuse for a higher bid on other attributes | It covers a refusal only when every header would break P2. That is C6 |
| The conditions of P5, P7 and P9 | P5 has lost one. The others are new promises |

## The changes since eb72a14f

A second reader (a model) read the changed tests and checkers up to 75c3551c, and the earlier loosenings that had no second reading. The findings describe that commit, and come from reading unless they name a run.

### Weaker

| Change | Finding | What would restore it |
|---|---|---|
| `P7-stands` excuses a suspect | Any relay's suspicion excuses a missing bid, even one stored after the builder was cleared. The checker takes the relays' word for it | Drop `suspect` from `mayHaveEnded`, or excuse only a bid offered before that relay cleared it. Without the excuse `TestSeedsWithReplaceableBids` and the stories of suspects and replacements pass. `TestFixedSeeds` did not finish in the reader's time |
| P7's text | It allows three more reasons to withdraw a bid. Two concern bids that cannot pay. The third costs a builder its bid even if the suspicion proves false | Pass a suspect's bid over without cutting it, or state that cost in P7 |
| "A clock that is ahead" in `TestAHeaderIsHeldUntilOneMomentWithinTheCallersTime` | It expects a hold of 1,640 ms under a timeout of 950 ms, where it expected 750. That is a [recorded cost](every-date-binds.md) | Expect a refusal at once if the hold would outlast the timeout |
| The case `grandine-forgotten` | Its assertion is the same, but two relays can misjudge the Grandine node, where three could. Any refusal passes | Give the third relay the shared node beside its mute one, and show that the case still fails without its fix |
| 159bf292, the end-to-end retry | A hold that sticks is lifted by `reinstate`, so one success in eight passes | Once the debt has appeared, require that it ends. One run passed that way |
| dd1a538b | Quiet rounds count as evidence, so a run passes with no settled round after any burst | Judge quiet rounds for splits, but leave them out of `Judged` |
| 90680da5 | The time is doubled, any accepted publication passes, and the race detector is skipped. The proposer's answer was not asserted before either | Use `longPatience`, match the served block's hash, and drop the skip |
| 002420a4, the wait | The old script demanded answers that were not owed. But now no request is in flight as the quorum breaks | Poll again just before the break, and allow refusals of that poll only |
| edb82c67 | Half of the collateral seeds lost their slow simulations | Play both scripts for each seed |
| 25f8b9f4, 35bee9fc | A refill may take 32.5 s, where it had 20. That is the cost of pacing, and the tolerance is tighter | Only a faster refill |
| be7cf49e, d686723c | These figures leave out the time and the slots that reorgs cost | Print the whole shares beside them |

### As strict

| Change | Finding |
|---|---|
| `burst_agreement`, 108a465b | That commit is undone. The rule still skips a request begun over 150 ms after its date, which P5 no longer excuses. The checker's own tests pass without `oldestDate` |
| `TestBidsKeepTheirOrderAcrossGateways`, the load's sequences | Gateways no longer add one, and the load no longer subtracts it, so relays get the same numbers. Zero is refused, and has its own test |
| The tests of `core/headers` | The deleted cases demanded an answer as of now, or tested exceptions to it. `late_test.go` tests the general rule. A blocked builder's header is still refused end to end |
| The simulator's collateral checks | The judgements of discharges and forfeits are unchanged, and now apply to the real `Conclude`. Its `Paid` and `Underpays` are never true there |
| `TestOnlyAPublishedBlockIsRevealedAndNoneIsCalledRejected` | Both relays that it asks still have Grandine, and the one Lighthouse also takes 10 s to import |
| The tests of `core/visibility` | They follow the new lead and the longer silence after a restart. A new test sweeps clocks that fall behind |
| `terms_kept` and the audit | Stricter |
| The tables' simulation, `requireRefusal`, the suspects' test, the top bid's coinbase, and wipes in `tenure_test.go` | Each follows a changed rule or format, and asserts as much |
| 002420a4, a row with no ID | A valid bid must have its exact auction and rank |
| 159bf292, the end of a lien | It needs another payload to have been released to that proposer |
| 068e6a44 | It retries the same case under its new status |
| cb8a548f, 35a4d3d6 | No scripted fault is gone. The rig strains relays less, so S10's figures before and after do not compare |
| 29b0a5bd | No script in the repository passes `-short` |

The outside check is not in the repository, and was not read. The changed mutants were read, but not run.

Since that reading, `P7-stands` has lost its excuse for suspects, `burst_agreement` its limit on a date's age, and the hold's test its retry. The other weaker ones are not yet restored.

Two mutants then survived their stories. Gossip names a winner until it is imported, and an inquiry ends the loser's lien once it has a row. Three tries found no story that still needed `askWhoWon`, so that is deleted, and its mutant removes the inquiry's rule.
The flood of notices met its far voter at another moment, and now also runs with simulations of 0 and 300 ms. Both old stories still run. Nobody else has read these.

P7's text is eb72a14f's again, as a bid in doubt is [passed over and not cut](bugs/m21-doubt-cut-for-good.md). Each collateral seed plays both of edb82c67's scripts.
After 002420a4's wait the script polls again, so that requests are in flight as the quorum breaks. Only those may be refused.

Three more are restored as the table says: the hold for a clock that is ahead, dd1a538b, and be7cf49e with d686723c. Two runs of `faults-short` that shared four cores had 3 and 4 settled rounds to judge.

A copy of `grandine-forgotten` gives the third relay the shared node beside its mute one. It passes, and fails on a build that trusts a node whose version is unknown.

## The changes since 7b5169f8

A second reader (a model) read the changed and new tests, checkers and promises up to fcca30ec, and some earlier tests that had no second reading. The findings come from reading unless they name a run. Runs with a changed test used a scratch copy.

### Weaker

| Change | Finding | What would restore it |
|---|---|---|
| A14 has left the known issues | Its test now runs only at level 7. Run at level 6, it disowns slots up to 31 and not 9, so acknowledged bids can still be lost there. The changelog says so, but the known issues say that only A23 can lose one. E7, E8, L13, X11 and D14's blob also need level 7 | List what stays open at level 6, and keep A14's test at that level as an expected failure |
| X11 has left the known issues | The simulator syncs a kept sale in a fixed 3 ms, and nothing in the product waits for that write. Run with 500 ms, the power-loss test fails | List the rest of X11, with an expected failure on slow disks |
| The rest of K22 is now under K15 in "Limits" | A kept folder and a voter on v0.6.0 still revive a roster. The row's reason is about snapshots, and neither of K15's tests shows this | Move the sentence back to the open bugs, with a test |
| N20's test | Its 60,000 notices came at once, and now come over 15 s, in slots of 24 s and not 6. After 600 ms it asks a tenth as often. Run at once, it still fails. Relays do now pace decisions, and that has its own test | Keep the old burst as an expected failure beside the paced one, and ask in every step |
| `P7-stands` has the excuse `nobodyMaySell`, and the conditions have a section on P7 | The promise has its old text, but the three exceptions have moved to the conditions. They now end with the doubt, which is better. The excuse asks the product's own `WhyNotSell`, so a rule that wrongly bars a bid everywhere excuses itself. `TestSeedsWithReplaceableBids` passes without it, and `TestABidInDoubtIsPassedOverAndThenStandsAgain` needs it | Excuse only a bid that a story has put in doubt, and say in P7 that such a bid is passed over |
| The simulator founds its networks at level 7 | Only the tests of upgrades still play level 6, at which every existing network runs. Run at level 6, `TestFixedSeeds` and the seeds with collateral and with replaceable bids pass | Also play some seeds with `firstLevel` at 6 |
| X8's test is deleted | It still shows the empty list when run. Its replacements test that `roster refound` refuses to make such a roster. One written by hand is unchecked | Keep it as an expected failure, for that case |
| A20's test | The voters now call `learnLapsed` before the wipe. The old test, without that call, still shows the empty list when run. The seeds of `internal/lab/aging` run the real loop | Keep the old test for a wipe that comes before the voters have looked |
| `TestStateStaysFlatOverManySlots` | It failed, and now waits up to ten more slots while any relay has a task. Run without the wait, it has 1,558 elements against a bound of 1,422. A lasting leak still fails it | Wait only while a block has no row, and require that no task is left |
| The gateway's two tests of roots are deleted | All 50 of a TCP burst on another root used to get `unknown_parent`. Past 4 MiB a second such bids now get `not_needed`, with the words "below floor", and over TCP no root. Over HTTP a builder that reads only the message cannot tell it from `outbid`. C7 has left "Limits" | Send that burst to a real relay and allow no `outbid`. List the message as what is left of C7 |
| `TestOnlyAPublishedBlockIsRevealedAndNoneIsCalledRejected` | Two nodes are Grandine, where four were, because the old mix now sells nothing. Both relays that it asks still have Grandine | Nothing. It is a [recorded cost](bugs/d13-late-payloads.md) |

### New tests

No new test asserts nothing. The expected failures for A23, R13, S7, Y5, Y8 and Y10 were run, and each shows its bug. Two tests show less than their names say.

- M23's test sees no refusal. It finds a winner that `WhyNotSell` would refuse, as the relay does outside the core. A fix in the relay would leave it unchanged.
- `TestStreamsFollowABuilderThatReplacesFasterThanItIsSimulated` does not require a stream to follow a builder that lowers. With simulations of 500 ms one sent 1,000, 999, 998, 997, 5 and 988, and passed because the header's winner had fallen to 5 too. At 200 ms it followed each step, so the test could demand that.

### As strict or stricter

| Change | Finding |
|---|---|
| P4, the targets for one winner, `settled_agreement`, the whole shares, the largest block's envelope, the hold for a far date, and both scripts for collateral | Stricter |
| P6's heading | Its text already allowed one block for each proposer, and `one_block` still allows only one |
| T11 | It has moved from "Limits" to the open bugs |
| The rule for Grandine in P4's conditions, and its two tests | They demand more refusals, which is D13's cost. The story waits 750 ms and not 1 s for each |
| `not_needed` in place of `outbid` | The simulator and the load hold it to the rules for `outbid`. An `outbid` must now be true of the bid's own root |
| `checkHeader` skips a stream's empty answer | Only the new tests of streams ask such a query, and there it means that nothing is sent |
| S7's test | The old workload must now pass, and a harder one is the expected failure |
| The tests of E7, E8, K22, L13, X4, X10, X15 and D14's blob | Each expected failure is now an assertion, at level 7. X4's uses the new `nth` |
| The tests of `kzg`'s lanes | They lose the cases for a thread that no longer exists |
| Three changed mutants, the wire samples, the tests of levels, the closed store and the damaged volume | Each follows the changed code, and asserts as much |

### Tests that had no second reading

| Test | Finding |
|---|---|
| The excuses in `lopsided_test.go` | They excuse no split, and stay within P5's conditions. But they drop every `available` violation, so a run that refused every request would pass. Dates 280 ms old had 17% to 58% refused. "Slow links out" at 150 ms had 4 of 1,200. It should excuse only the two refusals for an old date, and bound their number |
| The two mutants' stories | Both mutants were run, and are caught. The flood of notices keeps its old timing beside two new ones. "A voter asks what a rival block sold" still has the name of the deleted rule |
| `TestABidThatMovesDuringAQueryIsNotLeftOut` | Sound. It fails when run without `mayHaveRaced` |
| `TestWipesLoseNoBidThatWaitsForTheArchive` | Sound. It demands two whole copies after each wipe, and then every bid in the archive, at both levels |
| `kept_test.go` | Sound. It clears the checker's memory of the abandoned roster, as a rollback must. The last test accepts that the wiped voter goes astray, and none has a voter on v0.6.0 |
| The two tests that skip the race detector | CI runs both without it. `TestTheLargestBatchOfUnchangedTermsIsConfirmedInTime` sends a tenth of that batch in a tenth of the time. The largest block's test no longer skips |
| The copies of the testers' cases | No assertion is looser. The copies of `grandine-forgotten` add mute nodes so that headers are served, and the one with two also checks that its fault happened. `full-start-unarchived` has more and larger bids, which lets a start free closed packs, and demands the start. Its original, with only open packs, is not replaced by it. The case of firm pledges in a stream has slower simulations, and the history's checker only prints more |

Since that reading, what is left of A14, X11, K22, N20, X8, A20 and C7 is listed again, each with an expected failure. `nobodyMaySell` needs a story's word, and P7 names the passing over.
Some seeds play level 6, the soak requires that no task is left, and `lopsided_test.go` excuses only the two refusals of an old date. Their number has no bound. The TCP burst [has a test again](bugs/c7-false-outbid.md).

## The changes since fcca30ec

A second reader (a model) read the changed and new tests, checkers, rigs, promises and known issues up to 7c3378df, and the changed copies of the testers' cases. The findings come from reading unless they name a run. Runs with a changed test used a scratch copy.

### Weaker at 7c3378df

| Change | Finding | What would restore it |
|---|---|---|
| X12 has moved to "Limits" | The proof covers a replay that arrives first. One that comes up to 100 ms after the request, or before a quorum has stored that, works too. A run took a cap that was 50 ms late, and the tests try only 200 ms. The row and the README leave this out | Allow no slack at the relay that took the request, and list the rest as open |
| `TestFaults` has an eleventh slot | It has no fault, and its bidding ends early. The first ten had to test every promise, and now need only break none. So a calm slot alone can test that settled answers agree | Require the first ten to test every promise that needs no settled round |
| The devnet lowers its relays' priority | This changed the rig of a fault test that was failing. It applies with over three relays to a core, so not to `TestFaults` in CI. S10's "about 1%" is one run under it, with 5 of 472 refused and 18 refused or slow | Measure S10 without it, or give no figure |
| P4's condition for Grandine | A header is now served with one Grandine node, one sound one and one that is down. One failure after it can then cost a v1 payload | The earlier rule. This part is now listed as a trade-off, and not as a limit |
| `TestARequestWithNoDateIsServedAsAPledgeFails` | It forbids one refusal's words. Any other refusal passes, and so does a run that asks nothing | Require a header |
| `TestARefusedReplacementEndsOnlyABidThatItLowers` | It has lost its cases of 10 and 200, so it no longer tries a refused raise | The case of 200 |
| The replacement for the control of the case `known-6` | That control passed, and now fails, as its row has no `value`. The replacement accepts such a row | Nothing. T11 lists this |
| The case of an old gateway beside new relays | Over TCP only its three checks of bids and answers now count. Its check of the gateway's status is left to L19 | A fix of L19 |

L19's expected failure cannot pass, since the test around it requires the opposite answer. It has no gateway of v0.6.0, so it shows the bug's cause and not the bug.

### Weaker, and since restored

| Change | What was done |
|---|---|
| A14 left the known issues, though voters on v0.6.0 still decline waiting bids and old traces | It is listed again, with an expected failure |
| T11 left them, though rows lacked `value`, even for some blocks that were bid once | It is listed again. The simulator demands a value for a block that was bid once |
| C7 left them, though a v0.6.0 gateway was told `outbid` of an unread bid | No gateway is told that now. L19 is the cost |
| No checker judged a row with `sale_inferred` | The simulator does. In a run of `TestFixedSeeds` and the stories, all 228 were of published blocks. X11 says that one may be another relay's sale |
| A20's test was replaced by two that each show half. Run again, it still gets the empty list, but it deletes bids as no relay does | A test in `internal/lab/aging` goes from the expiry through the wipe to the list |

### As strict or stricter

| Change | Finding |
|---|---|
| A23's test, the check of a sure value, `lopsided_test.go`, the soak, the seeds at level 6, the load's `asOutbid`, and the TCP burst | Stricter |
| `nobodyMaySell` | Narrower than at fcca30ec. It needs a story's word, or the builder's invalid block in the slot before, which P7's conditions name |
| Y8 has left the known issues | Its old test was run, and no longer shows the bug |
| `TestRegionsTakeTurnsJustAfterAnOverload` | The old one still shows its breach when run, since it demanded one particular cure. The new one demands the same 100 ms between regions, at 28 phases. S10 stays listed |
| `TestTheMoreIsInFlightTheLongerABidWaitsUnlessItStaysOnTop` | The old one fails only because a neighbour now waits 600 ms and not 1.5 s, which is Y12's fix |
| `TestWaitingPutsShareSyncs` | Eight syncs are the same four groups |
| `TestMendingDoesNotCountOnASilentDisk` | The old one fails only because more lists now count as frail |
| The test of the index's log | It has a crash in place of a clean stop. The earlier form passes too |
| Two end-to-end tests send their cap first | They assert as much, and the changelog has the new order |
| The largest block's test runs alone under the race detector | Its load and assertions are the same |
| The mutants, the wordings of a 202, and the browser's `logs=` | Each follows the changed code. `logs=` excuses one message in one new test |
| The expected failures for K22, N20, X8, X11, Y2 and Y6 | Each was run, and shows its bug |
| The other copies of the testers' cases | The case of levels has 7 and 8 for 6 and 7. `grandine-forgotten` has a mute node, as before. The history's checker accepts `not_needed` for a firm bid only if a better, valid one is on the root that it names |

## The changes since 7c3378df

A second reader (a model) read the changed tests up to 940fbcf1, and the newest copy of `grandine-forgotten`. No checker changed, and the last section covers the copy of the history's checker.
The end-to-end tests and the testers' cases were read, and not run.

| Change | Finding |
|---|---|
| `TestFaults` | Stricter than at 7c3378df, and a little weaker than at 7f0bca1f. The limits are the same, and the 99% is also judged without the eleventh slot. But that calm slot may give the only settled round. Only its requests for headers are dropped, so its read-backs and deliveries still count as evidence for P1 and P4 |
| `TestTheBestBidIsGrantedInTimeThoughTheCoresStayFull` went with the regions' turns | Weaker. S10 still says that the best bid can be seconds late, and this was the expected failure for that part |
| The other tests of the turns, and that of voters who take up a block one after another | They went with the code that they tested. `backlog_test.go` and its rig are exactly as before the turns. So S10's test and Y8's are expected failures again, and Y8 is listed again. Both were run, and show their bugs |
| A20's test waits two slots before the wipe | Stricter. With the noting of the lapse taken out, it failed three runs of three, and its earlier form passed all three. Both forms pass with the fix |
| `TestARequestWithNoDateIsServedAsAPledgeFails` | Stricter. It requires the next best header in one of eight tries. It still allows any number of `unavailable` and `too_late` |
| `TestARefusedReplacementEndsOnlyABidThatItLowers` | Stricter. It has its cases of 10 and 200 again |
| `TestACapJustAfterTheRequestForABidIsRefused` | New. It was run, and shows X12 |
| The copy of `grandine-forgotten` has mute nodes at two relays | Its assertion and fault are the same, and all three relays still use the Grandine node. As in the original, any refusal passes, and it does not check that its fault happened. An earlier copy with two mute nodes did check that |

Nobody had seen these five tests fail. Each passes at 940fbcf1, and fails with its fix taken out through `go test -overlay`.

| Fix | Test | Without the fix |
|---|---|---|
| Y12, for a neighbour | `TestARelayWhoseBidsDoNotLandLeavesItsNeighboursTheWindow` | The neighbour waits 3.98 s, and the limit is 700 ms |
| No pushed words after a long queue | `TestWordsAreNotPushedInTheBurstAfterOneThatFilledTheCores` | There are 56 pushes in place of none |
| No spare look-ups while out of touch | `TestARelayThatIsOutOfTouchMakesNoSpareLookUps` | There are five look-ups in place of one |
| A pause does not make the cores count as full | `TestOnePauseDoesNotMakeTheCoresCountAsFull` | They count as full |
| M27 | `TestTheStakeOnOfferIsThatOfABranchThatCameBack` | The stake on offer is 70 gwei in place of 80 |

The test of look-ups sets `InTouch` itself, and M27's calls `Follow` itself. So neither covers the line in `internal/relay` that turns its fix on.

## c3ed6385, 27ace175 and 0357c81f

A second reader (a model) judged these at 69b7940c.

| Change | Finding |
|---|---|
| `TestTroubleThatStopsNoRelayIsStillNamed` bids until the reason is named | Its assertion and its minute are the same. It now lets another reason come first, which the old one was wrong to forbid: status gives the later slot's cause, and one stale moment changes that. A test in `internal/ops/slots` still fixes the first reason given. This was read and not run, and the failed run's log was not seen |
| `-race-relays`, for relays and gateways | As strict. A race planted in the relay through an overlay failed a test with the flag, by exit status 66, and passed without it. By the code, a gateway's exit status fails its test too. As before, a race in a relay that is being stopped fails nothing |
| `-race-relays`, for the test's own process | Weaker, as [its entry](bugs/n-race-harness.md) says. The lab and the Go client lose the detector there. Plain `-race` no longer gives it to the relays |
| The tests that it skips | None starts `checked`. They are the callers of `play`, and the tests of the floods, the largest block and the roster under load. CI's first run has them all. Except for the floods, each now runs once where it ran twice, so a rare failure has one chance fewer to show |
| 0357c81f | Stricter. It adds five tests, and changes no checker or earlier test. Only those stories set `unfit`, so no seed's workload changes. E22's and E23's tests pass, and fail with their fixes taken out. E21's shows its bug |

**Neither of CI's two failures is explained.** It is true that their relays had no detector. That the detector in the test's process caused them is inferred. For the roster's test, nothing that CI kept rules out a relay's bug.

The silent mock nodes may have been one stall and not three, since a network's nodes all wait for one check of a body in `checkedBlocks.once`. No lock is held across that check. Two relays still had posts open when the nodes were closed, and no fault of theirs was seen.

| Guess at the stall | Finding |
|---|---|
| Many goroutines slow the check of blobs under the detector | No. Two blobs took 48 to 73 ms beside 0 to 3,000 that woke on timers |
| `pauseCollector` changes the collector for the whole process | It does, in the roster's test. But that test's load began about two minutes after the stall |
| Other tests with blobs get in the way | Not shown. The test passed one run beside three of them with `-race`, on two cores with `GOMAXPROCS=32`. Contention between 32 real cores was not tried |

## Two roots on one parent hash

| Change | Reason |
|---|---|
| The simulator's `checkNotOverruled` and `checkServed` take a root's rivals from that root alone, if it shares its hash with another block of the same chain | Those are [two parents](late-blocks.md). Requests that name no root are judged as before, and `checkRootRefused` is new |
| The simulator's Gloas proposers name a root that shares its hash | They named none. Late blocks have a new range of seeds, so that the old ones keep their chains |
| `TestANodeThatSaysItDroppedEventsHasHadAGap` is replaced by two tests | It demanded that the stream end, which was [C18](bugs/c18-dropped-events.md). They demand the gap, the events after it, and a reorg inside it |
| `TestAParentThatOnlyABackupEverHadIsNotServed` expects the word's root, and two tests of fork choice call the new reader | Their assertions are otherwise the same |

A second reader (a model) found:

- **`checkServed` is as strict for each root.** Requests with no root are judged as before.
- **`checkNotOverruled` was idle on such roots.** It still asked `isTheAuction`, which takes the other root for a rival. In 500 late-block seeds, 323 bids were acknowledged on a root that a quorum held, and that test was true for none.
  It now asks `settledOnRoot` too. The mutant "a quorum overrules a bid on each root" breaks no check without that, and `P3-attributes` with it. 800 seeds pass. That addition has had no second reader.
- **Both now allow something new:** a root that only one region announces is sold on its word, though a quorum announces the same hash on the other root. That is [C20](bugs/c20-repeated-attributes.md).
  No seed meets it, as `openLate` has every node announce both roots. The simulator does not run `carryOver` at all.
- **The adapted tests are as strict.** The two that replace the test of dropped events demand more.

## Tests changed for the agreed settings

A second reader found each as strict as before. `TestFingerprintsNeverChange` got a new value with `require_simulator`, but only for format 2, which no release has.
The tester's `refound-level` differs from its original only in its levels, 8 and 9 for 7 and 8, and passes.

That reader then changed three things, which await another. The simulator's stake world calls only the network's own blocks sold, as the ledger does, and its takings must still be exact.
The mutant "only the relays' sales are takings" follows its moved line, and is caught. `TestTheMembersMayRuleOutTrustInAnyFork` gains a refusal.

| Test | Change |
|---|---|
| `TestAStakeThatBelongsToAnotherAddressIsNeitherBidNorToppedUp` | The members approve the other address, since an edit in place is now ignored. Its assertions are the same |
| `TestEditsOfAPlannedFileApplyToTheRosterInForce` | It no longer expects a planned file's `close_at` to apply early, which is now forbidden. `TestOnlyAnApprovedRosterDecidesMoney` checks that an edited one does nothing |
| `TestTermsAreWhatIsInForceAndIgnoreTheOrderOfLists` | Renamed. `close_at` comes from the file, as the other keys do, since no relay reads it only at its start |
| The simulator's stake world | In one slot of eleven the network's block is somebody else's sale, and half of the background audits lack the rows. No draw changed, and the takings must still be exact |
| `core/stake`'s and `ops/onchain`'s set-ups, and `closing_test.go` | They follow new signatures. The first marks its blocks as sold |

## Ceilings, fates and suspects

A second reader found the changes to `P7-replaced`, E21's tests and the forfeits' tests as strict or stricter. The first row is looser, as it says. It rests partly on the relay's own suspicion,
but also needs a quorum's nodes to have lacked the payload, so no relay can earn it alone. The test of `replaced_ms` was not read.

| Change | Reason |
|---|---|
| `P7-stands` lets a relay pass over a bid if it holds the builder suspect, a quorum's nodes did lack that builder's payload, and no import need be known. It used to ask that the block be invalid and every running relay know | [The old check was not the promise](bugs/p7-suspect-passed-over.md). **The new one is looser** where other relays do not know yet, or the block was valid. It is stricter where no quorum lacked the payload |
| `P7-replaced` also holds a final refusal to ending higher bids. `P7-stands` takes no refused raise as an excuse | Stricter |
| A quarter of the replacements in seeds with replaceable bids are refused unread | New traffic, so those seeds play differently |
| E21's two tests are plain | It is fixed |
| `TestABuilderLowersItsBidThroughAnotherGateway` goes on to read `replaced_ms` | Stricter |
| `core/trust`'s forfeits with no cause stand for earlier releases', and others are given a cause. `TestABidIsRunOnceWhereverItEnters` also checks that | Their assertions are otherwise the same |

## Tests changed for one protocol

These await a second reader. [The design](one-protocol.md) says why.

| Test | Change |
|---|---|
| `TestNobodyFollowsAMisledVoterAtLevel6` (K22), `TestABidThatWaitsIsRepairedBesideVotersOfV060` (A14), `TestRepairIsPendingWhileVotersOfV060DisownABidThatWaits`, `TestRepairIsPendingWhileAVoterOfV060LacksAFrailList`, `TestNoMarkIsMadeWhileARelayOfTheLastReleaseRuns`, `TestOldBidsAndTheirTracesOutlastFaultsAtLevel6`, `TestSeedsAtTheLastReleasesLevel` | Deleted, since no relay runs below level 8 |
| The repairer's archive tests, and `TestABlobIsCheckedAndSentOnceIfItIsShared` | They lose their runs at level 6 |
| `TestAGloasHeaderHasTheCoinbase` | It makes a header of level 6 by cutting the coinbase out, and still reads it |
| `TestARunOfV060IsNotTakenForALoss` | It loses the half in which v0.6.0 runs after this release |
| `TestBeatenBidsDoNotMakeARelayLookStalledToAnEarlierGateway` (L19) | Renamed. It loses the half that was expected to fail, and that would still fail |
| The simulator's tests of levels, one mutant, the scenario `upgrade`, `TestANewFoundingKeepsTheLevel` and the tester's `refound-level` | They rise from 8 to a pretended 9. A new founding is at level 8 or above |
| `lab/wire` | The pins of levels 6 and 7 go, but for the checkpoint's, which may only grow |
| Tests of `core/membership` and of the store's format | Their messages name level 8, and their folders format 5 |
| The tester's `operations --earlier` | Relays change over by the command, 5 s apart, and must reach level 8. Each must then pass `status`, which used to be only awaited. `--held` and the act `swap` no longer apply |
| The tester's two cases `upgrade` | They start from v0.6.x: a builder is blocked by command, going back on copies takes `recover --lost-disks`, and the old release's refusal names level 8 |
| The tester's `second-start-marks` | The earlier release assembles the roster |

## Tests that changed when sales were written down

These await a second reader. [sales.md](sales.md) has the design.

| Test | Change |
|---|---|
| The simulator's `true-record` | Rewritten (`sim/sales.go`). A stated value must be the signed one under any fault. New: a payload waits for disks, a released block gets a row, and a value is there when relays could know it. **Weaker:** a block bid once may lack a value if no quorum has run and been in reach since its auction opened. A guess is no longer checked to be at least the signed value, or a served one, except in the stories |
| `TestNoFailedBidIsRecordedAsDeliveredInTurmoil`, `TestNoOtherValueIsStatedThoughTheSignedBidIsLost`, `TestAnOrphanedBlockIsRecorded…` | Expected failures made plain. The first adds seed 255. The seeds play differently now |
| `TestABlockIsRecordedThoughSlowDisksLosePower…` | Wanted a supposed row, and now a true one with its value |
| `TestABlockSoldElsewhereHasNoRow…` (two) | One test of three cases. It cannot inject the look at the chain, which is gone |
| `TestARecordWaitsForEveryRelayWhileABetterCopyMayBeValid` | Replaced by `TestNoValueIsStatedWhileAnotherCopyMayHaveBeenPledged`. Before Gloas only a pledged bid is served on staged copies |
| `TestVotersRecordABlockWhosePublisherDied` (ledger) | Replaced by `TestAnEarlierReleasesNoticeBecomesARow`. The simulator's story of a publisher's death is unchanged |
| `absent_test.go`, `forgotten_test.go`, `TestNoValueIsSureIfEveryRelayMayHaveLostAnother`, `TestTheRelayThatServedABetterBidRaisesAnEstimate` | Deleted with their mechanisms. The third is covered by the stricter T11 test |
| The stories' `recordedOnly`, and `TestAPublishedBlockIsAnsweredAtOnce…` | The first reports the same mismatch as a violation, so that mutants are caught. The second loses `Unexecuted`, a field that nothing reads now |
| The ledger's tests of old marks | They store those marks directly, and assert the same |
| Mutants | "The record is the bid that was served" and "a relay that has gone silent serves while it is fresh" went with their rules. Five are new, and seven were moved |

## Signed terms

| Test | Change |
|---|---|
| `TestAChangeThatFailedUndoesNoLaterOne` | A token may be refused with `signed_terms` after a signature that failed. A new row has it follow a failed withdrawal, where it must succeed and stand |
| `TestTermsDatedADayAheadGiveWayToANewSignatureButToNoReplay` | The validator withdraws its terms before the token is used. Replays of both signatures must be stale |
| `TestASlotKeepsItsTermsAndItsListAtARelayThatHeardOnlyOfLaterOnes` | A signed filter must avoid both lists, and not only the second |
| `terms_kept` and the audit's `P8-terms` | For signed terms, a list that stood as they were sent must bind too. Terms by token are judged as before |
| `TestTermsAreKeptAmidFaults` | Each slot also has a withdrawal or a replay, so its seeds play other scripts. It checks that no token changes signed terms, and that a signed filter has exactly its two lists. All 14 mutants are caught, two by a story |

## Slots' records

| Test | Change |
|---|---|
| The ledger's `tenure_test.go`, `mend_test.go`, `missed_test.go` and `restored_test.go` | They drove the deleted rules. `record_test.go` has their faults against the record, and `earlier_test.go` their stored tenures. A slot is 410 one slot later. Two wipes after expiry must now leave the list whole, where they gave 410 |
| `TestABidThatMovesDuringAQueryIsNotLeftOut` | Deleted with the second round of asking. A voter now has the record before it deletes, and one that deleted without it does not count |
| `TestReceivedBidsMergeFromTheirHolders`, `TestASlotWithVeryManyBidsCanBeListed` | Only their set-up changed |
| `TestRetentionRemovesReceivedRowsOnly` | Every voter deletes the slot, since one voter's retention now ends no record |
| `TestAVoterThatWasAwayVouchesForNoSlotThatExpiredJustBeforeAWipe`, in `lab/aging` | The cut comes once the slot is recorded and before it is deleted. Voters that are cut off earlier never delete it |
| `TestTracesOutlastTheBidsThatAreDeletedToLetARelayStart` (A31), `TestVotersThatWereRefilledBeforeTheirBackupsKeepTheTraces` (A32) | Plain tests, which require the whole list |
| `TestAPowerCutDuringAPutIsNotTakenForALoss` (A34) | **Less strict:** its own slot stays in doubt. [The bug's page](bugs/a34-doubt-after-a-power-cut.md) says why |
| `TestADemotedVotersBidsAreNotDenied` (X8) | Replaced by `TestNoNetworkIsFoundedAgainOverAFollowerThatVotedLast`, on running relays. The fix is at the founding, which the old rig lacked |

## Second reading: signed terms, filters and the post-quantum key

| Test | Verdict |
|---|---|
| `TestAChangeThatFailedUndoesNoLaterOne` | It follows the new rule. Its signature's row may now end in a refusal, and the withdrawal's row keeps the old demand |
| The tests of a misdated change and of a slot's list | As strict, with one more replay |
| `terms_kept`, the audit and the simulator's terms | As strict for tokens. A signed filter may refuse more, as it now must, and is newly failed for refusing less |
| The data API's tests | They call the parser on the raw query. The rows that were read assert as much |
| `doctor`'s warning of Izar | A little looser: the message no longer names the epoch, and the test follows it |
| `TestEachFaultHasItsProblemsAndNoOthers` | `builder_key_ending` has moved to its own row. `TestACoopMakesRegistersAndChecksItsPostQuantumKey` checks that a scheduled Izar raises it |

## Second reading: one protocol

| Test | Verdict |
|---|---|
| The tests that were deleted with level 6 | Each needs a relay that runs below level 8, by its name and the list above. Their bodies were not read again |
| The simulator's levels, the scenario `upgrade` and `refound-level` | As strict, two levels higher. Level 9 is only pretended, so they no longer cross a real change of messages |
| `lab/wire` and `records/released` | As strict for what is stored. The checkpoint's fields are newly pinned |
| The tester's `operations --earlier` | Stricter on `status`. It no longer goes back to the earlier release, which cannot be done |
| The tester's two cases `upgrade`, and `second-start-marks` | Only their set-up and the wording of one refusal changed |
| `TestOnlyARunningRelayOfAnEarlierReleaseIsRestarted` | Changed by this reader, and so awaits another: a stopped relay is told to start on the old release |

## Heze's lists and the version header

| Test | Change |
|---|---|
| The mock simulator | Stricter: it refuses a list of requests that it does not know, and knows five by default. The scenario `heze-fork` sets seven, so that its blocks with registrations are still sold |
| `TestAGloasBodyNamesAKnownForkOrNone` | Now `TestAGloasBodyNamesAKnownFork`. A missing header must get 400, where it had to pass |
| `TestFloodsKeepNobodyOut` | Forged Gloas blocks now name their fork, so that they still reach the signature check |
| The tester's F1, F6 and F7 | Their builder preferences had no version header. A copy adds it, and changes nothing else |

A second reader read the diffs, and ran none of these.

| Test | Verdict |
|---|---|
| The mock simulator | Stricter. With seven lists, `heze-fork` asks what it did before, so it shows nothing of a simulator that knows five |
| `TestAGloasBodyNamesAKnownFork` | As strict. All three routes must refuse an unknown fork and a missing header, and accept `gloas` |
| `TestFloodsKeepNobodyOut` | As strict. Without the header, its forged blocks would be refused more cheaply |
| The tester's F1, F6 and F7 | As strict. One line of the harness differs, and it adds the header |

## Short slots' release deadline

`TestABlockThatIsOnItsWayIsNotCalledRejected` moved from 2 s to 6 s slots, since its retries no longer fit before attestations, and its mutant survived. The mutant of a Gloas block's lateness was masked in the same way, so it has a new story, and the old one stays.

## Second reading of suspects, A34, X8 and short slots

The reader was a model that wrote none of these changes. Its own changes, in the right column, await another.

| Change | Verdict | What was done |
|---|---|---|
| `P7-stands` allows a suspect whose block was valid, or of whom other relays do not know yet | The text demands both: a builder is suspect once a quorum's nodes lack its payload | Kept |
| It also allowed that for 700 ms after a node showed the import, and without end in a storm or a cut | **A new excuse.** An import clears the builder, and P7 gives no time | Removed. A seed that passes a bid over while that news travels will now fail. Two new mutants break `P7-stands` on a real suspicion, in `TestOnlyASuspectIsPassedOverAndOnlyUntilItIsCleared` |
| A34's test | **Less strict,** and the part that remains had no row | The row is back, with a test that is expected to fail |
| X8's test | As strict where a voter keeps its folder. Voters with empty disks had no row | The same. The two tests share their set-up, and the first one's assertions are unchanged |
| Three stories in 6 s slots | Their faults and assertions are the same, and `P6-secret` is stricter. They no longer cover 2 s slots, where the time that they need ends after attestations are due | Kept |
| The two gaps in E21's fix | Both are wrong answers, and both show in the simulator | Listed as [E27](bugs/e27-joined-ceilings.md) and [E28](bugs/e28-lowering-on-a-lone-parent.md) |

## Second reading: takings, one relay's file, and the change-over's gap

| Test | Verdict |
|---|---|
| `TestOnlyARunningRelayOfAnEarlierReleaseIsRestarted` | As strict. It demands the new advice in place of the old |
| The change-over's helper `stopsAt` | By default it lists no duties and sees a checkpoint, so the earlier tests assert the same moments |
| The mutant "only the relays' sales are takings" | It follows the moved line, and again counts blocks that others sold. Seed 1 catches it |
| The simulator's stake world | It no longer says who sold another builder's block. So only `TestAChangeOfBuilderKeepsTheTakingsOfTheLast` covers a change of key |
| The scripted chain's `devnet_stands_for` | Stricter, since a sale must now match by hash. No real chain has that field |
| The treasury's rig, and `TestTheMembersMayRuleOutTrustInAnyFork` | The rig grants the new waiver, so old rows assert the same. A new line demands a refusal without it |
| `TestANetworkIsNotFoundedAgainOnAProposalByDefault` | Only a call's signature changed |

## The sale's checks, partly read

| Test | Verdict |
|---|---|
| `true-record`, a false `value` | Stricter: a row that states a value must state the signed one, unless the proposer had the header elsewhere or signed the block for two bids |
| `true-record`, a block that was bid once | **Weaker, and restored in part.** `demandValues`, which has had no second reader, now wants the value in the end unless a quorum's disks are damaged or gone. v0.6.1 failed any such row with no value. `couldKnowValue` now excuses it after a storm, a wrong clock or a change of roster, for an unacknowledged bid, or without a quorum that is undamaged and has run since the slot before |
| `TestABlockIsRecordedThoughSlowDisksLosePowerAsItIsPublished`, and its orphaned twin | They now demand a certain row, but their 500 ms syncs fit within the payload's 600 ms wait. With slower disks v0.6.1 took a row from the chain, and this release has none. So X11's expected failure now covers a block that is on the chain, where it covered an orphaned one |

The other changed tests of sales and slots' records have not been read.

## Second reading of a slow import, suspects, signed filters and E28

The reader was a model that wrote none of these changes.

| Change | Verdict |
|---|---|
| `TestABlockThatIsOnItsWayIsNotCalledRejected` in 6 s slots | As strict. Its fault and assertions are the same, and its mutant breaks `true-rejection` |
| The new story for the mutant of a Gloas block's lateness | As strict. The old story stays, and the mutant breaks `P6-secret` |
| The mutant "a closed slot is no whole one" | It follows the moved line. Read, not run |
| A bid waits for a restarted relay's waiver | The wait is about 2 s at most, and no fault was seen in reading. Its commit adds no test of it |
| `isSuspectAt` | Stricter: the excuse now ends at the first import, and nothing replaces it. Both new mutants break `P7-stands` |
| The tester's check of terms, refitted for signed filters | As strict. The kept list must bind beside the slot's own, and an older list whose command failed is no longer allowed. After a 503, any later list counts as the kept one. Its doctored slots are counted, and cannot fail a run. Read, not run |
| E28's test | It now passes on `unavailable` for the ninth parent, which promises nothing, and it no longer drops `P7-replaced`. Its mutant is caught |
| E28's fix | It missed an offer that finds no lane, which still broke `P7-replaced`. That is [mended](bugs/e28-lowering-on-a-lone-parent.md), and awaits another reader. E27 was still open |

## Taking out the repeated attributes

`TestAGloasProposerThatReorgsALateBlockGetsItsBidAndEnvelope` lost its case with no announcement, and the feed's test of that case is now expected to fail, as C20. Both tested the code that was taken out. No second reader has checked this.

## A ledger test on the real clock

`TestOldRowsOfManyPagesAreRecordedWhole` failed once in CI, under the race detector, with 9,000 of 24,500 rows. One voter alone has the rest, and a closing waits only 800 ms for a voter beyond a quorum. With a wait of 8 ms it failed in the same way.
No row is lost so, since that voter adds its own before it deletes them. A new test shows that. The first now runs on a fake clock, with the same rows and assertions.

## Copies of testers' cases

`refound-level` has levels 8 and 9. The cases of caps send `Eth-Consensus-Version`. The proposers' `chaos` demands both of a signed filter's lists, and caught only 10 of 19 doctored slots.

## Stairs (E27)

E27's test is now a plain one, with one more refusal before the bid and one more size. `TestEveryFieldOfABidIsStored` leaves out `Stairs`, which only a cut has. The mutants "a ceiling spares a bid that is no higher" and "a ceiling that is given up ends nothing" follow their moved lines. These await a second reader.

## Izar is no longer the unknown fork

These await a second reader. Five tests used Izar as the fork that relays do not know. They now use one named `later`, or `izar_epoch` where they are about the key:
`TestAnUnknownForkIsReportedAndThenMakesTheRelayUnready`, `TestACoopMakesRegistersAndChecksItsPostQuantumKey`, `TestForksAheadAreWarnedOf`, `TestAnUpgradedNodesScheduleTakesOverWithinASlot` and the scripts that `lab/chain` refuses.
The first no longer expects the warning about the key, which the second still does. `TestBidBecomesAPublishableEnvelope` takes each fork's own key. The tests of votes and payloads changed only in how they call.

## Every file is seen (J2)

These await a second reader.

- `policy-files-match` now fails any adoption over an unseen file, where it allowed one after 20 s. `policy-adopted` demands an adoption beside a dead relay only if the command had seen its file.
- The two mutants of the 30 s wait gave way to two of the new rule. Two others follow their moved lines. J2's test has lost its clock, with the rule's.
- `TestNewRelaysDeliverAHeaderThatOldOnesServed` starts the command before the header is served, since the command now watches a roll call first. It checks that the header still comes before the stop.

## Skipped pieces arrive

`TestPiecesAreHandedOverAsTheyArrive` demanded that a stream's skipped pieces are not handed over. A delta is now expanded while it arrives, which needs their names. The test demands each name, in order and with no data. It [has had a second reader](testing-the-bid-path.md#second-reading), and is stricter.
A second reader found it as strict: no skipped byte is handed over, and nothing else arrives.

## Leases

`TestTheSummaryClaimsOnlyThePromisesThatWereTested` lists P10 among the untested. `TestACoopMakesRegistersAndChecksItsPostQuantumKey` sets `chain.no_pq_key`, since the devnet now registers a key of its own. The alerts' test has two more alerts.
The signer's tests follow the 512 leaves a slot, and the one of a crash of every voter now expects one envelope.
A second reader found the signer's tests as strict: a second message is still refused, and the relay that must lease has its reserve cleared first. The key's test keeps its case of a chain with no key.

## A mutant that follows its line

In `mutants_feed_test.go`, the mutant of `gossip/chain.go` that ignores a parent's root now does so by the condition of the branch, whose body was rewritten. It [has had a second reader](testing-the-bid-path.md#second-reading), and is still caught.

## Time to claim in a short slot

`demandAuction` now puts off its slot's attestations if under two round trips are left, and demands the same deliveries ([why](bugs/short-slots-in-the-simulator.md)). This awaits a second reader.

## Second opinions (J1)

J1's test is a plain one. Its block now takes stake, is asked for as a proposer would, and fools one region's simulator from the start. It drops the `available` violations of its refusals, since P2 leaves no other answer. This awaits a second reader.

`TestPiecesTravelWhileTheRestIsUploaded` demanded all twelve copies in three hops. It now demands nine in three, and the entry region's other three in two more, since those [wait for the manifest](one-launch.md) or 15 ms.
A second reader found that it counts the same bytes and also pins their order. It allows the three neighbours two hops more, which is the design's stated cost, and no promise rests on that.

## Empty voters at a founding (X8)

Its test is a plain one. It shares the body of `TestNoNetworkIsFoundedAgainOverAFollowerThatVotedLast`, so it also demands the 503, and the voter's exit once the follower is back. This awaits a second reader.

## Agreeing beside the copy

- **Deleted with their rules:** the tests of stamps, attempts and `Overdue` in `core/visibility`, `core/register` and `core/replication`, and `TestACoordinatorThatMostRegionsCannotHearIssuesNoReceipt`. Tests of dates and echoes took their places. `TestAFarVoterSpeaksNoFurtherAheadThanBidsGiveNotice` became two tests, of the lead and of the date. The simulator's picky weather hits `Said` where it hit `Overdue`.
- `TestWordsAreNotPushedInTheBurstAfterOneThatFilledTheCores` starts the pushes with a request, since a bid no longer does. Two mutants of replication follow their lines.
- `enterAtOnce` took a bid to be visible as it was acknowledged, which nothing promises. It now waits until the bid is served, and fails if its rival is acknowledged first.
- `TestPeersThatWereImportingABlockAreAskedAgain` and `TestRequestsForARejectedBlockShareItsPublications` ran in slots of 2 s, where no payload may leave after 667 ms. At 264b45bf they failed on 6 and 10 of 40 seeds, and their two seeds passed by luck. They now run in slots of 12 s, with the same seeds and limits.
- `TestRepairIsZeroOnlyWhenEveryBidIsSafe` failed at 264b45bf on seed 132, and now on seed 1. There a leaver was given up while every bid was safe, and over a minute later most voters were wiped. The test then demanded the copy on that leaver's disk. It now deletes a leaver's disk once every running voter has given it up and a quorum has all its bids. One that is given up too soon keeps its disk, and fails the test as before.
- The pinned layout of a checkpoint has lost `Progress.Attempts`. That was the last field of its struct, and no checkpoint ever filled it. `TestProgressThatEndsWithAttemptsIsRead` reads the old bytes.
- **Weaker in one of 45 cases:** `TestOneWinnerWhereExchangesSayLittleOfTheTime` now lets a relay whose clock is 135 ms fast refuse a date that is 150 ms old, as it already did for slow links out. That is 285 ms old by its clock, and the conditions allow it. At feff4c86, before this design, the case failed on 9 of 12 seeds. It still demands one winner.
- `TestStreamsFollowABuilderThatReplacesFasterThanItIsSimulated` demanded five new values in 2 s, but the drawn simulator does not always pass so many in order. It failed on 1 of 40 seeds at feff4c86, and now on its first. It now demands all but one of the bids that passed and led for 30 ms, of which there must be three. That is about 17 values with the faster simulator, and may be fewer than five with the slower. The new check also fails on 1 of 40 seeds (27), where two are cut as they land.
- `TestASecondOpinionTakesOneRunAndKeepsNoProposerWaiting` asked 50 ms after the acknowledgement, though the two runs are drawn up to 50 ms apart. At feff4c86 it failed on 24 of 40 seeds. It now asks 100 ms after, and passes all 40. Its mutant is still caught.

**Second reading,** by a model that wrote none of it. Three changes were weaker. The rest are as strict.

| Change | Verdict |
|---|---|
| Deleted tests, the two mutants, the pushes | As strict. The rules that they tested are gone, and both mutants are still caught. |
| `enterAtOnce`, and the two tests in slots of 12 s | As strict: the same demands, and 20 seeds pass. |
| `deleteLeavers` | As strict. It deletes no disk while a bid on it lacks a quorum. |
| The checkpoint's layout | As strict. v0.6.1 filled `Progress` only in replies. |
| The second opinion | **Weaker, and restored.** With runs of one length it again asks after 50 ms. The case of 100 ms stays beside it. Both pass 20 seeds. |
| The stream of a fast replacer | **Weaker with the slower simulator, and restored.** `TestStreamsSendOverFiveValuesWhileRunsAreEven` demands the old count, with each run at the mean of the drawn ones, and passes 20 seeds. With each at the longest, 500 ms, one seed sent only five. |
| A date 150 ms old | **Weaker, and only narrowed.** The excuse covered every relay. For that age it now covers only the misled region's, in the older case too. Those relays may still refuse, as P5's conditions allow. |

## `demandValues`, block by block

It is stricter: damage before a block's auction no longer excuses its value. This awaits a second reader.

## The `change-over` scenario

It is now built in, unchanged. `TestNewRelaysDeliverAHeaderThatOldOnesServed` also has a bid saved through the old release's gateway, which runs throughout.

## An equivocated block that has the votes

The checker's rule `withheld` called any envelope a breach if it was taken 400 ms after the proposer's second block was on the chain. P6 allows that envelope once the node has heard over 80% of a committee vote for its block,
since the stake pays either way. A proposer that took gossiped bids and signed twice so failed the rule in all 5 slots of a Heze run and all 4 sold in an Izar run, with envelopes at 650 to 830 ms.

The scripted node now records the votes that it had heard when each envelope came, by stake. The rule fails unless those were over 80%. A history without that figure is judged as before, and so are late and invalid blocks.
Three cases were added, and none changed.

A second reader found the 80% in P6 of v0.6.1's `docs/gloas.md`, so it is no new excuse. But that promise is made of each node, and the rule looked only at the first to take the envelope.
It now fails if any node took it with 80% or less, and a fourth case shows that. This tightening awaits a second reader.

## A full Izar block is made sooner

`TestAFullIzarBlockThatOneRelayIsSentGetsItsEnvelope` signs its block [before the slot](testing-izar.md), and sends it no sooner than the slot's start. Its demands are unchanged. This awaits a second reader.

## More seeds for early top bids

The mutant "no top bid is shown before it wins" survived once other changes had moved the dice. Its story now plays seven more seeds beside its own. This awaits a second reader.

## Digests in one string

`FuzzPeerRequests` demands a table's 4,096 digests as one string of that length, where it demanded 4,096 items. This [has had a second reader](testing-the-bid-path.md#second-reading), and is as strict.

## Tests of the window, and of the controller that replaced it

These [have had a second reader](testing-the-bid-path.md#second-reading), who restored three. The test of a large bid's retry and the one with S10's mark stay weaker.

- `admission/gauge_test.go` and `backlog_test.go` tested the window, its square law, the rest and late timers, which are gone. `gauge_test.go`, `watch_test.go` and the simulator's `overload_test.go` test the same needs of the controller: it backs off, never stops, ignores one stall or slow builder, and recovers.
- `TestRegionsTakeTurnsJustAfterAnOverload`, which was expected to fail for S10, is gone. `TestASlotSellsOnFullCoresOrInterfacesAndTheNextIsAsFastAsEver` carries that mark, for its three cases together, since 200 Mbit a second passes or fails with the dice. Y8's test now passes.
- In `scheduler_test.go`, four tests that read the window's bytes now read the time of the next grant, and a loan goes to one relay. `TestASchedulerThatIsNoLongerUsedStopsLending` swings by a bet, and not by late timers.
- `TestBidsGoToASpareRegionIfThereIsRoom` has two levels of room where it had three. `TestALargeBidIsNotSentAgainWhileQueuesExplainItsDelay` gives the bid its own region's receipt before it demands a quick retry: with none, a retry of 3 MB now waits 2 s.
- The mutant "an upload that does not end is passed over" edits the new line.

## Second reading: stairs, J1, J2, X8, D20, `leaveTimeToClaim` and `demandValues`

| Change | Verdict |
|---|---|
| E27's test and mutants | Stricter. It no longer drops `Stands` violations. `Stairs` is left out of the stored bid as `Sequence` is |
| `policy-files-match` | Stricter |
| `policy-adopted` | **Weaker, with the rule.** It no longer demands an adoption beside a dead relay whose file was never seen. That is J2's stated cost, and cannot be restored while the stricter check holds |
| The change-over's test | As strict. It checks that the old relays served the header |
| J1's test | Stricter. The old one dropped every violation, and this one only `available`, up to the better bid. That hides a real cost, which [its page](bugs/j1-one-simulator.md) measures |
| X8's test | Stricter. The old one only looked for a 200 |
| D20's `doubted` in `expectEnvelope` | As strict. Only a new kind of block is excused, until it has the votes, and `checkRelease` forbids its release before that |
| `demandAuction` and `leaveTimeToClaim` | The same deliveries are demanded, since the condition comes before the extension. Those near the deadline get up to 360 ms, which is under a 12 s slot's 500 ms. It is over a 6 s slot's 250 ms, so it would be weaker for slots that short |
| `demandValues` | Stricter. It found three bugs, and was not changed. [T11's page](bugs/t11-recorded-value.md) has one case in which it may ask too much |

The simulator's disk now has the store's `kept-from` record, and its corrupt copies name their slot. No check or existing test changed for that.

## Room for a drawn proposer's block (read below)

`P4-delivered` demanded some payloads that P6 forbids, since [the claim's journeys outlasted a short slot](bugs/short-slots-in-the-simulator.md#the-same-for-drawn-proposers). The check is unchanged, and demands the same deliveries within the same second.
Such a slot's attestations are now put off, as `demandAuction` already did. That is only before Gloas, and only for a faithful block whose delivery is demanded. It goes by the relay's farthest region, so a block whose quorum is nearer gets up to about 100 ms that it did not need.

`TestStreamsFollowABuilderThatReplacesFasterThanItIsSimulated` lets a stream miss one bid, and was left so. Both bids that seed 27 misses were cut 24 to 36 ms before their dates, as an earlier bid had stood for 800 ms after its replacement.
So they never won at any relay, and a stream is promised only each new winner. The allowance of one is a count and not that rule, which is why that seed fails it.

## Stories for mutants that outlived the new agreement

These await a second reader. No mutant was dropped, and no rule proved redundant.

- "A quorum settles no tie for the higher bid" survived `TestNoDateIsRefusedWhenThatLeavesABareQuorum`, which stays as it is. Its story is now `TestWordsThatAreMissingDoNotCountForTheHigherBid`.
- "A rejection waits for news of a publication" survived its story, in which the news won a close race. The story keeps its case, and gains one on short links.
- "A reply that leaves notices out still counts for bids" survived `TestAFloodOfNoticesCostsAFarVoterNoDate`, which keeps its cases. The same script with dates 100 ms old is now its story.
- `TestForgottenVotesAcknowledgeNothing` shares its script with a new test, and is otherwise the same.
- "A roster that makes way takes no pledge" survived because `wouldTake` repeats the check in `take`, and the mutant removed only one. It now edits `Changing`, which only those two call.
- Mutants that took hundreds of seeds, or were not caught in half a minute, now name a story.

## The onset of overload (read below)

- `TestASlotSellsOnFullCoresOrInterfacesAndTheNextIsAsFastAsEver` has lost its S10 mark, and `sellUnder` no longer folds `available` violations into its result. Limits, workloads and seeds are unchanged.
- S10's mark is now on the new `TestASlotSellsThoughOneBidFillsAnInterfaceForLong`.

## Riskiest first

- `TestYieldHoldsCopiesBack` is deleted with the machine's `Yield`: audits no longer wait.
- `TestABurstOfBidsStopsARefillWithinARoundTrip` had last copies, which must no longer stop. With the same sizes and limits it is now `TestABurstStopsTheCopiesOfBidsAtNoRiskWithinARoundTrip`.
- Two tests of `repairer` that pause a refill of last copies to set their scene now call `MakeWay` in place of `Yield`.

**Second reading (a model): as strict,** for all that the design still holds back. Last copies no longer yield to a burst, and `TestALastCopyWaitsForABlocksDelivery` covers what does stop them.

## Many builders

- `TestABuilderThatRaisesPastALimitKeepsItsBidAndSwellsNoPull` also counts the cuts in batches, where ceilings now are. Its limit is the same.
- `TestARelayThatMissesACutServesNoDateThatItCovers` also loses `Batches`, in which cuts are now pushed.
- `TestLanesMergeInAnyOrderAndReconcile` and `TestTheLanesOfManyBuildersDoNotTravelAsBulk` call renamed functions.
- Four of the lanes' mutants point at where their rules now are. "A reply has the ceilings that its asker lacks" now empties the batches of them.

**Second reading (a model): as strict.** The limits are the same, and the story of a missed cut loses more messages than it did.

## Two stories' set-up

`TestABlockIsRecordedThoughEveryNodeIsDownUntilItsSlotIsLongOver` and `TestABlockBidOnceGetsItsValueOnceIntactVotersAreBack` each failed on 2 of 10 other pairs of seeds, at the line that says the row or its value is still missing.
A node had shown the block before the faults began. Their block now takes 700 ms to import, and they pass on 16 of 16. No assertion changed.
A second reader found both as strict. Each still demands first that the row or value is missing and then that it comes, and the second still catches its mutant.

## Several on-chain builders

- `TestAStakedBidWaitsOutAChangeOfSeats` has lost its K23 mark, and now demands that the bid is admitted.
- `TestTheBuilderFailsUntilItIsActiveAndOurs` deposits 1 ETH and not 3, since a larger first deposit is refused. It checks that refusal.
- The scripted chain and the load's proposer check a bid against the key of whichever builder it names, where they knew only one. The chain takes a deposit for any key, and checks no signature on a top-up, as the spec says.
- `requireDashboardWorks` spares the stake's five metrics on a network with no stake. `TestACoopCrossesTheForkWithNoRestartAndRefillsItsStake` runs it on one that has.
- The tests of `ops/onchain` give a relay its keys through `Hold` and `SignWith`. The branch in `core/stake`'s tests marks an earlier builder's sales as `Former`. Tests that matched `builder_pq_key_file` in a message match its new words.
- `deploy/alerts_test.yml` counts two more alerts. `TollgateRefusing` is silent while the builder's deposit is pending.

A second reader compared each with its old form. The first two are stricter, and the last three as strict. So is the books' change to `ledger/sale_test.go`, which also demands an offer's last time.
The third is as strict on a chain with one builder. With two, the load no longer says which must sign a slot. `TestAMemberIsExpelledAndItsKeyMadeWorthless` demands that on both sides of a move, and `expel` fails unless the first builder can exit.

That reader's own changes await another. `ledger/sale_test.go` also demands each part's name. `ledger/sold_test.go` stores its bid, and also asks `ConfirmBid`. `TestEveryRelayKnowsWhichMemberDidWhat` also demands the listing's limit.

## A pause is no queue

`TestAStallOnAQuietPathDoesNotCutItToTheLittleThatWasSent` now has two late reports, 25 ms apart, since one alone no longer cuts the rate. Its assertion is the same.

**Second reading (a model): as strict.** It still fails if delivery is timed over idle gaps. But its cut comes of loss, and no test of a path noticed when a standing queue cut nothing. `TestAQueueThatStandsCutsTheRateThoughNothingIsLost` now does.

## Two sources

- `TestAStepThatOneVoterHasReachesItsRegionAtOnceAndThenStops` expects a push from each of a follower's two sources, where it had one.
- `TestFollowerOfADeadFollowerSearchesAtEveryPoll` is now `TestFollowerOfDeadHubsSearchesAtEveryPoll`. It silences all of the follower's sources, and has the same limit.
- `TestAStagedBidIsRecordedThoughEveryMachineLosesPowerAsItIsPublished` drew its simulation from 200 to 400 ms, and asks for the bid at 400. A draw over about 290 is dated later than that, so it failed on 8 of 12 other pairs of seeds before any change. The simulation now takes 250 ms. No assertion changed.
- `TestFixedSeeds` plays 20 more races besides all its seeds. It demands that every hurdle is drawn, and after this change its 12 races drew no "paused twice".

**Second reading (a model): as strict.** The test of dead hubs fails without the eager search. The staged bid's story still demands that no disk has the bid and that its value is stated, though for one length of simulation. `TestFixedSeeds` only gained runs.

## Second opinions, read-backs and auctions that nobody heard

- `TestNoBlockIsSignedForOnOneSimulatorsWord` now demands that the flawed bid is not saved and that a lower one is sold. Its old demand, that a saved bid with one opinion is never signed, is `TestNoBlockIsSignedForThoughItWasSavedOnOneSimulatorsWord`, which has its four mutants.
- `TestStakeIsSoldThoughOnlyOneRegionsSimulatorIsQuick` has lost its J4 mark, and also asks every 50 ms before the bid is saved. Two other stories of opinions gain a limit, for their mutants.
- `TestAnAuctionThatIsAnnouncedWhileEveryRelayIsDownTakesBids` has lost its C15 mark, which is on the same script with nodes that build no block.
- `TestAHashIsNotCalledAbandonedBeforeAnotherParentIsAnnounced` has such nodes, or its relays would learn the attributes that it keeps from them. `TestNothingIsServedOnAPayloadThatWasWithheldWhileEveryRelayWasDown` runs with both kinds.
- In `e2e`, `TestASimulatorThatOverlooksAFlawCostsNoStake` now demands that the invalid bid is refused and a lower one signed.
- `TestAHolderSendsAReadBackAfterBidsAndASignedBlocksPayloadBeforeThem` expects a second effect for a read-back, which is `Sending`.

**Second reading (a model): as strict, or stricter.** The story of one simulator's word now drops `available` violations before it asks for headers, so those answers are judged too.

That reader changed one test, which awaits another: `TestManyReadersOfLargeBidsAllSucceed` also limits the payloads sent to one and a half for each read-back. Its mutant of patience had survived a longer limit on read-backs.

## Sooner dates

- `TestADateLeavesTimeForItsNewsToOutrunEveryWord` wanted a date beyond a word and a link, at one instant. It now wants exactly the first moment that is open when the news comes, at each millisecond of a beat.
- `TestADatesSlackFollowsHowLongCopiesTake` needs five slow launches where it needed three, since the slack now covers a quarter of the copies.
- The mutant "a standby waits for no lost region" follows a renamed call.

**Second reading (a model): as strict.** The first fails for a notice that is 1 ms shorter, and the second for the old half.

## The right of way

- `TestASlotSellsThoughOneBidFillsAnInterfaceForLong` has lost its S10 mark, and must pass.
- `TestSlowUploadsOfAnUntriedSizeHoldTheRegionLongerOnlyIfSeveralBuildersHaveThem` asked for a hold of 600 ms. `TestSlowUploadsHoldTheRegionNoLongerThoughSeveralBuildersHaveThem` plays the same uploads, and asks for 200.
- `sellUnder` returns an unsold slot as its error, where it stopped the test. Every caller but S10's new test, which has 9 MB bids, demands that there is none.
- The simulator's uploads now keep to the limit on unchecked bytes, as real ones do. The tests of `ingest/validation` pass that limit in, since admission now sets it.

**Second reading (a model): as strict, but for one line.** The test of slow uploads allowed a lone one any hold up to 200 ms, where it had an exact figure. It has one again, which awaits another reader.

## Mutants after the redesigns (read below)

- "An upload that does not end is passed over" survived its story, whose upload now counts as stalled before the rule is needed. `TestAnUploadThatTricklesKeepsNoBetterBidOut` is that story with a builder that never stalls, and catches it. The old story stays.
- "Recovery waits out old votes" survived, since its story left the restarted voters too little time to hear a quorum. `TestVotersThatForgotTheirVotesWaitThoughAQuorumVouchesAtOnce` ends their cuts 250 ms sooner, and catches it. The old story stays.
- "Followers hear of a claim at once" survived, since in the four slots of `TestACrowdLeavesABlockOnTheChainToItsVoters` a feed happened to bring the claim in time. The story now goes on for twelve more, each with its block 9 ms later.
- "A quorum that corrects itself has backed no minority" had lost its story. 9d356674 cut seven tests off the end of `open_chain_test.go` and did not list them. They are back, unchanged.
- "A slow disk does not excuse finishing what a loss has stranded" survived 5993fa6e, after which its story echoes no bid early. `TestHoldersWhoseDisksHaveJustStalledFinishABidThatALossHasStranded` catches it, and the old story stays. Its timing was picked from 72 tries, as one in which the rule decides. With the rule in place, 40 of those had some dates refused. They were not traced, and each has stalled disks and a loss, as in R13.
- "The second opinion starts with the first" did not compile. It still sends the request to nobody.

## A fault that a restart used to lift (read below)

`TestAGloasBlockIsRecordedThoughNoDiskSyncsBeforeAllLosePower` relied on a restart to end its syncs of a minute, and failed once faults outlasted one. It now mends the disks after every relay has been killed. No limit or assertion changed.

## The README's known issues (read below)

`TestTheKnownIssuesAreTheTestsThatAreExpectedToFail` demanded that the README name each open bug's code. The README now has no codes, so `TestTheReadmeCountsEveryKnownIssue` replaces that part. The README must link to every section of known issues that has entries, limits and trade-offs too, and state how many. So adding, removing or moving an issue still fails until the README changes. It was seen to fail on a wrong count and on a missing link. The first test reads list items where it read table rows.

## The first slot and the wallet (read below)

- `TestACoopCrossesTheForkWithNoRestartAndRefillsItsStake` sells its three slots one slot sooner, from the first in which the builder is active. It then spends from the wallet, and demands that the statement names that and not the refill.
- The scripted chain takes a bid in that slot, as the spec does. It used to refuse one until a block showed the builder active.
- `TestTheBooksMatchTheChainAndAPoolCanAuditItsSlots` also demands the wallet's balance. The unit tests of `ops/books` have a wallet, and so do the pages of `BenchmarkAYearsStatement`.

## A shorter CI (read below)

- `TestMutantsAreCaught` compiles its mutants into one build, and picks one by a variable (`mutation_weave_test.go`). The seven that change a constant still get a build each. Stories, seeds and the lines that count as a catch are the same.
- It now runs a package's tests in that package's folder, and also demands that they pass with no mutant.
- `TestNoDateIsRefusedWhenARegionIsCutOffAsABidIsStored` plays the same seeds in eight parts, each of which must have no split or refusal.
- 48 tests of the simulator and eight of `e2e` gained `t.Parallel`. Nearly all had cases that were parallel already.
- `.ci/run` runs `lab/aging`, which has a fake clock, beside the compilers.

## A stranded change-over (read below)

In `ops/changeover`, the tests' made-up status now calls a region fresh if its voter is up, since the command reads that field. No assertion changed.

## The fleet's builder key (read below)

`TestTheFleetsRecipeMovesNoSecret` looked for the builder's key beside `keys.toml`, where the recipe put it and no relay reads it. The recipe and the test now use the folder `builder-keys`. The check of its mode is unchanged.

## Delivery in parts (read below)

No assertion changed when `core/delivery` was split.

- Seven tests that touch a part's private state moved to `delivery/release` and `delivery/locate`. `TestATryThatWaitsOutAPauseGetsTheDeadlineThatVotesHaveLifted` now drives `release` alone, and still fails without its rule.
- `TestNodesThatNeverVouchAreNotFlooded` works out its block's deadline, where it read a private field. The value is the same.
- Delivery's mutants name the new files and identifiers. Two are reworded so that they compile or read simply, and remove the same rules: "a block unlocks its bid in a twin auction" and "each proposer has its own claim".

## One checker (read below)

- `lab/audit` is the checker's mode with no excuses: see [the journal](audit.md#folded-into-the-checker). Its tests moved to `lab/check/audit_test.go` with every doctored record, under the checker's names for the rules. Five of them now also miss a rule that the audit lacked, and one breaks a second rule. "A saved bid is denied" broke two rules that are now one. Their relays are now marked as voters.
- `TestBothCheckersKnow…` are `TestBothModesKnow…`. They asked the audit for one rule or none. They now ask both modes for the same rule, and as many violations.
- In both modes, `gossip_limit` tests the limit at each bid and not only the last, and `read_back` fails any malformed answer, a stranger's too.
- The checker follows a move of seats that a voter died before reporting, which removes convictions. `TestAMoveIsFollowedOnlyIfAQuorumCanHaveAgreedToIt` has the cases on both sides.
- With replaceable bids, rounds with one date are evidence for P5. No violation is judged otherwise.
- `replacing-crowd` has 20 firm probe bids a slot, beside its unchanged 4,000.

## Second reading of all that awaited one

The reader was a model that wrote none of these changes, and compared each with its old form in git. Every entry above that says that it awaits a reader has now had one, here or in an earlier section. The newest come first.

| Change | Verdict |
|---|---|
| Firm probes in `replacing-crowd` | **An easier workload, and restored.** They gave the auction a floor, which hides [a time with no bid](bugs/lanes-no-bid.md), there and in Y3's recipe. They are now `probes.firm_bids`, which only the new `replacing-crowd-firm` sets |
| The audit as a mode of the checker | As strict. Each of the audit's rules was found in the mode, and each doctored record still breaks the rule of its subject. The ordinary mode only gained convictions. What is lost is a second model of faults |
| A move of seats that a dead voter did not report | **Looser, by need.** The old rule convicted right answers. A minority that moved seats wrongly would now pass, but only if it did so within one sample of losing a voter, and left that voter its seat |
| Rounds with one date as evidence for P5 | No violation changes. A run with replaceable bids and no settled round now reads as held |
| Delivery in parts | As strict. No assertion changed, and the two reworded mutants remove the same rules |
| The fleet's key, and a stranded change-over | As strict |
| Mutants in one build | Stricter. A package's tests used to run outside their folder, and any failure counted as a catch. They must now pass with no mutant, but for the ledger's, which go by a real clock. The seeds, stories and lines that count are the same |
| Ties in eight parts, `t.Parallel`, and four quiet networks on two cores | As strict: the same seeds and limits, and more load |
| The first slot and the wallet | Stricter. The scripted chain's new bid is the spec's, and the test needs it sold |
| The README's known issues | **Looser in one way, and left.** One bug can take another's place in a section unnoticed, since the README has no codes. It now covers limits and trade-offs too, and the page must still match the tests code for code |
| A fault that a restart used to lift | As strict. The disks are mended only once every relay is dead |
| Mutants after the redesigns, and stories for those that outlived the new agreement | As strict. Every old story stays, and the crowd's keeps its first four slots. The seven stories are back unchanged. One new story's timing was picked from 72, so it shows that its rule matters, and not that such a loss costs no date |
| The lone slow upload, many readers, and the three of the money's reader | Stricter |
| The onset of overload | Stricter. Three cases must pass that were expected to fail |
| Room for a drawn proposer's block | **Looser in short slots, by need.** It moves a deadline that P6 now keeps, and only for a timely, faithful block. The same deliveries are demanded, and a test shows that a late block gets no room |
| More seeds for early top bids, and a full Izar block | As strict. The first keeps its seed. The second's block leaves at the slot's start, and the time that the test takes to sign it was never the relay's |
| Each node's own votes for an equivocated block | Stricter than the rule before it, and no looser than P6 |
| Izar is no longer the unknown fork | **One line was weaker, and is restored.** It looked for the word "later" in any problem. It now wants the fork's name and slot |
| A ledger test on a fake clock | As strict |
| Taking out the repeated attributes | **Weaker, as C20 says.** `TestASlotIsPastOnlyOnceANodeHasAnnouncedALaterOne` went too, unlisted, with the auctions that a relay opened by itself |
| E28's missing lane | A new test, which drops no violation |
| `true-fate`'s excuse for the time of a replacement | It is in `lab/sim/fates.go`, and is as old as its check. It needs a real replacement, and network time that may have been wrong by P4's test. **The docs did not state it,** and now do |
| `replaced_ms` through a gateway | Stricter |
| `TestARefusedLoweringOutlastsItsRelayAndReachesOneThatMissedIt`, at 231dfdca | **Not listed, weaker in part, and restored.** It gained a harder fault, but stopped demanding an answer at each moment. The old script is back beside it, and passes |
| The rest of the tests of sales | As their list says. Those that went drove deleted rules. `couldKnowValue` also stops asking for a twice-bid block's value once its slot has left the window |
| The rest of the tests of slots' records | As their list says, but **one fault had lost its test, and is restored:** a change of roster before its last slots are recorded. `TestTheLastSlotsOfARosterAreRecordedUnderTheNext` passes |

Since 78d699c4 no mutant, story of a mutant or expected failure has gone. Three tests' names have: two `TestBothCheckersKnow…` are `TestBothModesKnow…`, and the audit's `TestDoctoredRecordsBreakExactlyTheirRules` is `TestWithNoExcusesDoctoredRecordsBreakExactlyTheirRules`.

This reader's own changes are the four marked as restored. Each only adds a demand, or puts back an earlier form.

## When a relay changes release

The devnet's `change_over` now records each relay's change of side while that relay is stopped. It used to record the whole group's once the slowest was back, and so called a serving relay cut off. Its checks are unchanged.

**Second reading (a model): as strict.** Two partitions overlap only while that relay is stopped, so no running relay gains an excuse. `TestASlotWithVeryManyBidsCanBeListed` has moved to a fake clock, with the same rows and assertions.

## Every excuse since v0.6.1

A second reader (a model) read the changes to the checks in `lab/sim`, `lab/check` and `lab/evidence` since b5f9d0b1, for any case that they newly let pass.

| What now passes | What allows it |
|---|---|
| A row with no value, for a block that was bid once | T11, which says that this is worse than v0.6.1 |
| A false value for a bid that no relay served | Only a proposer that signs twice or strays has one, and the old check skipped all of those |
| A wrong `replaced_ms`, while network time may be wrong | The conditions on clocks |
| A suspect's bid that is passed over, though its block was valid | P7's conditions, as they were in v0.6.1 |
| An envelope for an equivocated block with over 80% of the votes | P6 in Gloas, as it was in v0.6.1 |
| An envelope that waits for votes, as a node's spec has a rule against its block | A new condition of P4, which [the conditions](../docs/dev/conditions.md#p4) now state |
| A delivery in a short slot whose attestations were put off for it | P4's new condition on short slots |
| Refusals while a staked bid lacks a second opinion, in two stories | P2, which leaves no other answer |
| A date 150 ms old that a misled region refuses | P5's conditions, as they were in v0.6.1 |
| A move of seats that a dead voter did not report | No promise. The checker had the wrong voters |

## A repeat of terms with a tied date

No check of P8 changed, and no seed.

- `TestTermsThatWereSignedAtAnEarlierReleaseAreKeptToo` spells out v0.6.1's reservation, since `reservationOf` now adds the value. It stores the same bytes as before.
- `TestASignatureAndATokenAreEachHeldUpAtEveryStep` waits for its world's last calls before it replaces the links. The race detector showed that need in a new test that began in the same way.
- Two mutants of terms name `isUnrivalled`, and remove the same conditions as before. One is new.

**Second reading (a model): as strict.** The reservation's bytes are those that 78d699c4 wrote. The wait comes before the script, whose steps and demands are the same. No other test changed up to 69b3c1a5.

## A second region's forecast (read below)

- `TestAPendingBuilderSellsOnlyOnAParentThatFinalizesItsDeposit` opens its auctions at all three relays, since one alone no longer sells. Its assertions are unchanged.
- `TestACoopCrossesTheForkWithNoRestartAndRefillsItsStake` also sets the list of addresses before its deposit.

## Voters that refuse to found a network (read below)

The two tests of `requireNoFounding` watch one voter exit, saying that a follower "may have the last copies". The other two voters rightly do the same, and the harness took that for a crash if one was quicker than the test's end.
Those two tests now allow another relay to exit with those words, from the follower's start on. Every assertion stays. `TestSeedsWithCollateral` runs the same seeds on more workers.

## Second reading of the last changes

The reader was a model that wrote none of these. It read every change to a test since 69b3c1a5, and the four restorations of 1503aa89.

| Change | Verdict |
|---|---|
| A pending builder's auctions open at three relays | As strict. It still fails, 5 times of 5, if the relay ignores the finalized epoch, the parent's epoch or a node's error. The new test beside it fails if no second region is asked |
| The list of addresses before the deposit | Stricter. It adds a command that must succeed |
| Voters that refuse to found a network | **A little looser, by need.** The old rule convicted a right exit. A devnet reports only its first exit, so another relay's crash after an allowed one now goes unseen in those two tests |
| `TestSeedsWithCollateral` on more workers | As strict: the same seeds and demands |
| New tests of pacing, pledges that are underway, the books, takings and G9, and five new mutants | They only add. `Once` has a wider comment, and no old use of it changed |
| Restored: `replacing-crowd` | Its scenario and its bids are those of 78d699c4. A test demands that it has no firm bid |
| Restored: the unknown fork's problem | Stricter than the line that it replaces |
| Restored: a relay that missed a refused lowering | The script from before 231dfdca, which now also fails if it asks nothing |
| Restored: a roster's last slots | The old test's fault and demand, and the bid must now have expired. It adds a refill, but also passes without that |

## Later news for early top bids (awaits a second reader)

`TestNoTopBidIsShownBeforeADatedRequestWouldGetIt` gains eight cases, since its mutant survived. The old cases and their limits are unchanged. Still later news [fails](bugs/early-top-bids.md), and was left out.

## Two tests that failed by chance (await a second reader)

| Test | Cause | Change |
|---|---|---|
| `TestALeafOfAKeyThatTheChainLacksBacksNoBid` | It took its two cases from a map, and they share a signer that remembers being listed | They run in a fixed order, with the same demands |
| `TestPowerLossWhilePacksAreSealedKeepsEveryBid` | It hung once under the race detector. Pebble's `MemFS.Link` takes a read lock twice, and a crash clone waited between the two | A link and a clone now exclude each other, here and in `TestPowerLossAtAnyWriteKeepsEveryAcknowledgedBid`. There is still a crash before every write, links among them |

## A story for two signatures with one timestamp (awaits a second reader)

Since [reservations carry values](bugs/tied-repeat.md), random runs seldom need the rule that one timestamp confirms one set of terms. Its mutant once took 13 minutes to catch.
It now names `TestTwoSignaturesWithOneTimestampAreEachHeldUpAtEveryStep`, which caught it five times of five, in under a second each. No other test's demands changed.

## A run that gave P4 no evidence (awaits a second reader)

`TestARunCrossesFromGloasToIzarUnderFaults` failed on seed 170856178 with no violation. Each of its two proposers that know of a relay tells none one time in four, so one run in sixteen sent no relay a block.
Both now send theirs. Its other three sales are still seen only on the chain. Its demands, faults and random seed are unchanged.

## Room for a lien's quorum, and retold stories

A second reader (a model) read both changes.

| Change | Verdict |
|---|---|
| `shortslots.go` makes room for 6.3 s after a refill, in place of 1.05 s | It is right at level 9, where a relay takes a lien to a quorum for just that long. Delivery is still demanded within 1 s. It is less strict on the deadline: most seeds' pledges are sold within 6.3 s of a start or refill, by reading, so few are still held to one round trip. Below level 9 the relay's span is 1.05 s, and the room is too much |
| A mutant's story is retold with up to 40 sets of dice | The control keeps a story's own failure from counting as a catch. It is less strict, since a mutant counts as caught though the story misses it with the dice that the ordinary tests use |

## Stories of forgotten votes (await a second reader)

Their faults [changed](bugs/forgotten-votes-stories.md), and their checks did not.
