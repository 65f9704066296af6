package check_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/check"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	ht "github.com/tollgate-relay/tollgate/internal/lab/history/historytest"
)

const (
	ok          = history.OK
	unavailable = history.Outcome(auction.Unavailable)
	closed      = history.Outcome(auction.AuctionClosed)
)

// edit doctors the healthy history.
type edit func(*history.History)

func add(records ...history.Record) edit { return func(h *history.History) { h.Add(records...) } }

func both(first, second edit) edit { return func(h *history.History) { first(h); second(h) } }

func probe(relay string, at int, outcome history.Outcome, value uint8) history.Ask {
	return ht.Ask(ht.Call(relay, at, at+2, outcome), history.Probe, value)
}

func bid(relay string, at int, outcome history.Outcome, value uint8) history.Bid {
	return ht.Bid(ht.Call(relay, at, at+100, outcome), value)
}

func invalid(b history.Bid) history.Bid { b.Invalid = "corrupt_payload"; return b }

func withheld(b history.Bid) history.Bid { b.Withheld = true; return b }

func closeAt(ms int) edit {
	return func(h *history.History) { h.Run.CloseAt = new(time.Duration(ms) * time.Millisecond) }
}

func attempt(relay string, sent, answered int, outcome history.Outcome) history.Delivery {
	return history.Delivery{Call: ht.Call(relay, sent, answered, outcome), Block: ht.Block(30)}
}

func read(at int, outcome history.Outcome, value uint8) history.ReadBack {
	saved := bid("a", 0, ok, value)
	return history.ReadBack{
		Call: ht.Call("a", at, at+10, outcome), Slot: ht.Slot, BlockHash: saved.BlockHash, Builder: saved.Builder, Digest: saved.Digest,
	}
}

// seenOnChain puts the slot in Gloas, with a proposer that tells no relay of its block.
func seenOnChain(h *history.History) {
	h.Run.GloasSlot, h.Signings[0].OnChain, h.Deliveries = new(uint64(0)), ht.At(110), nil
}

func byStranger(r history.ReadBack) history.ReadBack { r.Stranger = true; return r }

func tie(outcome history.Outcome, change func(*history.Bid)) edit {
	b := bid("a", -700, outcome, 20)
	change(&b)
	return add(b)
}

func refuseAll(h *history.History) {
	h.Tops, h.Signings, h.Deliveries, h.Publications, h.ReadBacks = nil, nil, nil, nil, nil
	h.Add(bid("a", -100, ok, 40))
	for _, b := range h.Bids {
		b.Outcome = unavailable
	}
	for _, ask := range h.Asks {
		ask.Outcome = unavailable
	}
}

var (
	failedAtC    = add(attempt("c", 20, 900, unavailable))
	staleAtA     = add(probe("a", 251, ok, 20))
	reorgAtA     = add(ht.Event(history.Abandoned, "a", 1000))
	reorgAtAAndB = both(reorgAtA, add(ht.Event(history.Abandoned, "b", 1000)))
	cutOffC      = add(ht.Fault(history.Partition, 1000, 2500, "c"))
	secondBlock  = add(history.Signing{At: ht.At(11), Block: ht.Block(20), Parent: ht.Key.Parent})
)

// splitWinner has relay a, alone, name a higher bid in the settled round.
func splitWinner(outcome history.Outcome) edit {
	return add(bid("a", -200, outcome, 40), ht.Ask(ht.Call("a", 600, 602, ok), history.Settled, 40))
}

// splitRounds has relay b name a newer winner than relay a, in some more rounds of the burst.
func splitRounds(count int) edit {
	return func(h *history.History) {
		for round := range count {
			a, b := ht.Ask(ht.Call("a", -200, -198, ok), history.SameDate, 20), ht.Ask(ht.Call("b", -200, -198, ok), history.SameDate, 30)
			a.Round, b.Round = 1+round, 1+round
			h.Add(a, b)
		}
	}
}

func datedBefore(age time.Duration) edit {
	return func(h *history.History) {
		for _, ask := range h.Asks {
			ask.Date = ask.Sent.Add(-age)
		}
	}
}

func slowed(kind history.FaultKind, delay time.Duration, relays ...string) edit {
	fault := ht.Fault(kind, -3000, 3000, relays...)
	fault.Delay = delay
	return add(fault)
}

var (
	// bridged leaves relay c a way to a only through b.
	bridged      = add(history.Fault{Kind: history.Partition, Relays: []string{"c"}, Others: []string{"a"}, Start: ht.At(-3000)})
	backAtC      = add(ht.Fault(history.Kill, -140, -100, "c"), probe("c", 0, ok, 30))
	bidFailsAtC  = add(bid("c", -100, unavailable, 40))
	refusedTwice = add(probe("c", 700, unavailable, 0), probe("c", 800, unavailable, 0))
)

var convictions = []struct {
	name, rule string
	doctor     edit
}{
	{"a streamed bid with a flaw", "sound_offers", add(streamed(251, 30, "bad signature"))},
	{"a streamed bid that nobody sent", "sound_offers", add(streamed(251, 99, ""))},
	{"a stale streamed bid", "sound_offers", add(streamed(251, 20, ""))},
	{"too many gossiped bids", "gossip_limit", add(gossiped(20, 1), gossiped(30, 1))},
	{"no envelope for a gossiped bid", "revealed", both(noEnvelope, func(h *history.History) { h.Asks = nil; h.Add(gossiped(30, 1)) })},
	{"the wallet is short", "balances", executed(29, 30)},
	{"a proposer is short", "balances", executed(30, 29)},
	{"the winner is invalid", "balances", add(history.Execution{Slot: ht.Slot, Rejected: "nonce too low"})},
	{"stake underpaid", "stake_repaid", add(debt(0, 29))},
	{"stake lost with no fault", "stake_repaid", both(noEnvelope, add(debt(0, 0)))},
	{"stake lost for a block that a relay was sent", "stake_repaid", both(sentInVain, add(debt(0, 0)))},
	{"stake lost for a block that had the votes", "stake_repaid", both(heardLate(2400), add(debt(0, 0)))},
	{"stake bid after a loss", "stake_stops", add(debt(2, 0), debt(0, 30))},
	{"stake bid before the resume", "stake_stops", add(debt(2, 0), debt(0, 30), resume(5000))},
	{"stake refused with no loss", "best_acknowledged", add(debt(2, 30), bid("c", -700, stakeRefused, 40))},
	{"stake refused for an orphaned block's loss", "best_acknowledged", add(orphaned(debt(2, 0)), bid("c", -700, stakeRefused, 40))},
	{"stake refused after the resume", "best_acknowledged", add(debt(2, 0), resume(-5000), bid("c", -700, stakeRefused, 40))},
	{"other bytes read back", "read_back", func(h *history.History) { h.ReadBacks[0].Digest[5]++ }},
	{"saved bid denied", "read_back", add(read(2000, history.Outcome(auction.UnknownBid), 30))},
	{"saved bid called expired during a fault", "read_back",
		add(ht.Fault(history.ClockOffset, 1500, 5000, "a"), read(2000, history.Outcome(auction.Expired), 20))},
	{"saved bid denied during a fault", "read_back",
		add(ht.Fault(history.ClockOffset, 1500, 5000, "a"), read(2000, history.Outcome(auction.UnknownBid), 20))},
	{"saved bid never readable", "read_back", add(read(2000, unavailable, 20))},
	{"acknowledged while cut off", "durable", both(cutOffC, add(bid("c", 1100, ok, 40)))},
	{"acknowledged with no disks", "durable", add(ht.Fault(history.FailingDisk, -1200, -800, "a", "c"))},
	{"acknowledged with no payload", "durable", add(withheld(bid("a", -700, ok, 15)))},
	{"invalid bid acknowledged", "invalid_refused", add(invalid(bid("a", -700, ok, 21)))},
	{"outbid by a later bid", "outbid_true", add(bid("a", -700, history.Outbid, 25))},
	{"outbid by an invalid bid", "outbid_true", add(invalid(bid("a", -800, unavailable, 26)), bid("a", -700, history.Outbid, 25))},
	{"outbid by a withheld bid", "outbid_true",
		add(bid("a", -800, history.Outcome(auction.UploadTimedOut), 26), bid("a", -700, history.Outbid, 25))},
	{"outbid after winning a tie", "outbid_true", tie(history.Outbid, func(b *history.Bid) { b.BlockHash[0]-- })},
	{"outbid by a bid that stalled", "outbid_true", add(withheld(bid("a", -800, history.NoAnswer, 26)), bid("a", -700, history.Outbid, 25))},
	{"closed with no closing time", "best_acknowledged", add(bid("a", -150, closed, 40))},
	{"closed early", "best_acknowledged", both(closeAt(0), add(bid("a", -150, closed, 40)))},
	{"best bid dropped", "best_acknowledged", add(bid("a", -100, unavailable, 40))},
	{"a detour is no excuse", "best_acknowledged", both(bridged, bidFailsAtC)},
	{"nor are slow disks", "best_acknowledged", both(slowed(history.SlowDisk, time.Second, "a", "b"), bidFailsAtC)},
	{"nor is a slow link", "best_acknowledged", both(slowed(history.Degrade, 50*time.Millisecond, "c"), bidFailsAtC)},
	{"nor a better bid elsewhere", "best_acknowledged", add(bid("a", -100, history.NoAnswer, 15))},
	{"bid refused after a restart", "best_acknowledged", both(backAtC, add(bid("c", 100, unavailable, 40)))},
	{"one relay goes on refusing", "keeps_serving", both(bridged, refusedTwice)},
	{"it refuses for slow disks", "keeps_serving", both(slowed(history.SlowDisk, time.Second, "a", "b"), refusedTwice)},
	{"one round split", "burst_agreement", splitRounds(1)},
	{"two rounds split beside a wrong clock", "burst_agreement", both(slowed(history.ClockOffset, time.Second, "c"), splitRounds(2))},
	{"a split for the oldest date that binds", "burst_agreement", both(splitRounds(1), datedBefore(150*time.Millisecond))},
	{"a split once a wrong clock is forgotten", "burst_agreement", both(add(ht.Fault(history.ClockOffset, -9000, -5200, "c")), splitRounds(1))},
	{"a firm bid answered as if it could be replaced", "best_acknowledged", add(bid("c", -700, history.Outcome(auction.NotNeeded), 40))},
	{"one round split by a cut link", "burst_agreement", both(bridged, splitRounds(1))},
	{"every bid refused", "progress", refuseAll},
	{"stale header", "fresh", staleAtA},
	{"no bid despite a saved one", "fresh", add(probe("a", -500, history.NoBid, 0))},
	{"loser of a tie served", "fresh", both(tie(ok, func(b *history.Bid) { b.BlockHash[0]-- }), add(probe("a", -100, ok, 20)))},
	{"served while cut off", "cut_off_refuses", both(cutOffC, add(probe("c", 1401, ok, 30)))},
	{"served with the quorum dead", "cut_off_refuses", add(ht.Fault(history.Kill, 1000, 2500, "a", "b"), probe("c", 1401, ok, 30))},
	{"other parent served", "right_parent", func(h *history.History) { h.Asks[0].ServedParent[1]++ }},
	{"badly signed header", "right_parent", func(h *history.History) { h.Asks[0].Outcome = history.BadAnswer }},
	{"invented header", "really_offered", add(probe("a", 100, ok, 99))},
	{"header before its bid", "really_offered", add(probe("a", -400, ok, 30))},
	{"invalid bid served", "really_offered", add(invalid(bid("a", -100, unavailable, 40)), probe("a", 100, ok, 40))},
	{"withheld bid served", "really_offered", add(withheld(bid("a", -100, history.NoAnswer, 40)), probe("a", 100, ok, 40))},
	{"invented top bid", "really_offered", func(h *history.History) { h.Tops[0].Value[0]++ }},
	{"own feed's reorg ignored", "abandoned_refused", both(reorgAtA, add(probe("a", 1101, ok, 30)))},
	{"quorum's reorg ignored", "abandoned_refused", both(reorgAtAAndB, add(probe("c", 1501, ok, 30)))},
	{"bid taken on an abandoned parent", "abandoned_refused", both(reorgAtA, add(bid("a", 1101, ok, 40)))},
	{"outbid on an abandoned parent", "abandoned_refused", both(reorgAtA, add(bid("a", 1101, history.Outbid, 5)))},
	{"reorg ignored just after a restart", "abandoned_refused",
		both(reorgAtA, add(ht.Fault(history.Wipe, 300, 400, "a"), probe("a", 1101, ok, 30)))},
	{"reorg unread after a pause", "abandoned_refused",
		both(reorgAtA, add(ht.Fault(history.Freeze, 900, 1200, "a"), probe("a", 1150, ok, 30)))},
	{"reorg missed while down", "abandoned_refused",
		both(reorgAtA, add(ht.Fault(history.Kill, 900, 1200, "a"), probe("a", 1500, ok, 30), probe("a", 1700, ok, 30)))},
	{"first header after a blackout is on a parent that went in it", "abandoned_refused",
		both(reorgAtAAndB, add(ht.Fault(history.Kill, 900, 1200, "a", "b", "c"), probe("a", 1700, ok, 30)))},
	{"undelivered by a restarted relay that has answered", "delivered", both(failedAtC, add(ht.Fault(history.Kill, -5000, -2900, "c")))},
	{"slot forfeited on intact disks", "progress", both(refuseAll, add(ht.Fault(history.Kill, -11000, -10000, "a", "b")))},
	{"auction announced in a blackout", "progress", both(refuseAll, add(ht.Fault(history.Kill, -9100, -8900, "a", "b", "c")))},
	{"never delivered", "delivered", failedAtC},
	{"serving relay's crash is no excuse", "delivered", both(failedAtC, add(ht.Fault(history.Kill, 5, 5000, "a")))},
	{"one broken link is no excuse", "delivered", both(failedAtC,
		add(history.Fault{Kind: history.Partition, Relays: []string{"c"}, Others: []string{"a"}, Start: ht.At(0)}))},
	{"retry ended too late", "delivered", both(failedAtC, add(attempt("c", 900, 1021, ok)))},
	{"accepted but never published", "delivered", func(h *history.History) { h.Publications = nil }},
	{"seen on the chain but never revealed", "revealed", both(seenOnChain, func(h *history.History) { h.Publications = nil })},
	{"seen on the chain and revealed late", "revealed", both(seenOnChain, func(h *history.History) { h.Publications[0].At = ht.At(1200) })},
	{"envelope for a late block", "withheld", both(seenOnChain, func(h *history.History) { h.Signings[0].At = ht.At(3900) })},
	{"envelope for an invalid block", "withheld", both(seenOnChain, func(h *history.History) { h.Signings[0].Invalid = "state root" })},
	{"envelope for an equivocated block", "withheld", both(seenOnChain, add(history.Signing{At: ht.At(-900), OnChain: ht.At(-800), Block: ht.Block(20)}))},
	{"envelope for an equivocated block with four fifths of the votes", "withheld", both(seenOnChain, equivocatedWith(80))},
	{"envelope for an equivocated block at a second node that lacks the votes", "withheld", both(seenOnChain, both(equivocatedWith(100), func(h *history.History) {
		second := *h.Publications[0]
		second.At, second.Votes = second.At.Add(time.Millisecond), 60
		h.Add(second)
	}))},
	{"envelope for a late block with every vote", "withheld", both(equivocatedWith(100), both(seenOnChain, func(h *history.History) { h.Signings[0].At = ht.At(3900) }))},
	{"other payload returned", "exact_payload", func(h *history.History) { h.Deliveries[0].Returned[5]++ }},
	{"other contents published", "exact_payload", func(h *history.History) { h.Publications[0].Content[5]++ }},
	{"two settled winners", "settled_agreement", splitWinner(ok)},
	{"two in a quiet round, with no settled one", "settled_agreement", both(splitWinner(ok), func(h *history.History) {
		for _, ask := range h.Asks {
			if ask.Kind == history.Settled {
				ask.Kind, ask.Round = history.Probe, 99
			}
		}
	})},
	{"every header refused", "answered", refuseAll},
	{"slow headers", "answered", func(h *history.History) { h.Asks[0].Answered, h.Asks[2].Answered = ht.At(0), ht.At(0) }},
	{"one feed's fork stops the others", "answered", both(reorgAtA, add(probe("c", 1700, unavailable, 0), probe("c", 1800, unavailable, 0)))},
	{"slow restart", "back_in_service", add(ht.Fault(history.Kill, -5000, -4000, "c"), probe("c", -900, unavailable, 0))},
	{"bid taken after closing time", "closes_on_time", closeAt(-400)},
	{"two blocks published", "one_block", both(secondBlock, add(history.Publication{At: ht.At(200), Block: ht.Block(20)}))},
	{"one payload under two roots", "one_block", func(h *history.History) { h.Deliveries[0].Root[5]++ }},
	{"forged block released", "signed_first", func(h *history.History) { h.Signings[0].Forged = true }},
	{"published before signing", "signed_first", func(h *history.History) { h.Publications[0].At = ht.At(5) }},
	{"revealed before publishing", "published_first", func(h *history.History) { h.Publications[0].At = ht.At(600) }},
	{"rejected block revealed", "published_first", func(h *history.History) { h.Publications[0].Rejected = "invalid" }},
	{"stranger read a losing payload", "published_first", add(byStranger(read(2000, ok, 20)))},
}

// acquittals lie just on the right side of a rule.
var acquittals = map[string]edit{
	"an equivocated block with over four fifths of the votes": both(seenOnChain, equivocatedWith(81)),
	"stake lost in a blackout":                                both(noEnvelope, add(debt(0, 0), ht.Fault(history.Kill, 50, 500, ht.Relays...))),
	"stake lost to a late proposer":                           both(heardLate(2900), add(debt(0, 0))),
	"stake bid after a resume":                                add(debt(2, 0), resume(-5000), debt(0, 30)),
	"stake refused after a loss":                              add(debt(2, 0), bid("c", -700, stakeRefused, 40)),
	"stale within 400 ms":                                     add(probe("a", 249, ok, 20)),
	"builder yet to reconnect":                                both(backAtC, add(bid("c", 100, history.NoAnswer, 40))),
	"a split beside a wrong clock":                            both(slowed(history.ClockOffset, time.Second, "c"), splitRounds(1)),
	"disks too slow to work":                                  both(slowed(history.SlowDisk, 2*time.Second, "a", "b"), both(bidFailsAtC, refusedTwice)),
	"link too slow to work":                                   both(slowed(history.Degrade, time.Second, "c"), both(bidFailsAtC, refusedTwice)),
	"no time left to sign":                                    add(probe("c", 2950, history.Outcome(auction.TooLate), 0), probe("c", 3000, history.Outcome(auction.TooLate), 0)),
	"stale within clock error":                                both(staleAtA, func(h *history.History) { h.Run.ClockUncertainty = 2 * time.Millisecond }),
	"outbid by a bid in doubt":                                add(ht.Fault(history.ClockOffset, -800, -700, "a"), bid("a", -800, unavailable, 26), bid("a", -700, history.Outbid, 25)),
	"tie lost on block hash":                                  tie(history.Outbid, func(b *history.Bid) { b.BlockHash[0]++ }),
	"tie lost on builder key":                                 tie(history.Outbid, func(b *history.Bid) { b.Builder[0]++ }),
	"corrupt twin of a saved bid":                             add(invalid(bid("a", -700, ok, 20))),
	"read succeeds on a retry":                                add(read(2000, unavailable, 20), read(2100, ok, 20)),
	"bid after closing time":                                  both(closeAt(-100), add(bid("a", -150, closed, 40))),
	"served within the grace":                                 both(cutOffC, add(probe("c", 1399, ok, 30))),
	"refused while cut off":                                   both(cutOffC, add(probe("c", 1500, unavailable, 0), probe("c", 1600, unavailable, 0))),
	"reorg still on its way":                                  both(reorgAtAAndB, add(probe("a", 1099, ok, 30), probe("c", 1499, ok, 30))),
	"reorg back":                                              both(reorgAtA, add(ht.Event(history.Revived, "a", 1200), probe("a", 1300, ok, 30))),
	"feeds disagree":                                          both(reorgAtA, add(probe("b", 2000, ok, 30), probe("a", 2000, unavailable, 0), probe("a", 2100, unavailable, 0))),
	"stalled feed has no say":                                 both(reorgAtA, add(ht.Fault(history.FeedStall, 1050, 5000, "a"), probe("a", 2000, ok, 30))),
	"delivered on a retry":                                    both(failedAtC, add(attempt("c", 900, 1019, ok))),
	"undelivered when signed twice":                           both(failedAtC, secondBlock),
	"undelivered when late":                                   add(attempt("c", 4001, 4002, history.Outcome(auction.TooLate))),
	"undelivered when cut off":                                both(failedAtC, add(ht.Fault(history.Partition, 500, 5000, "c"))),
	"undelivered while restarting":                            both(failedAtC, add(ht.Fault(history.Kill, -200, -100, "c"))),
	"cold start forfeits the slot":                            both(refuseAll, add(ht.Fault(history.Wipe, -11000, -10000, "a", "b"))),
	"winner in doubt":                                         both(splitWinner(unavailable), add(ht.Fault(history.SlowDisk, -200, 600, "b", "c"))),
	"stranger read a public block":                            add(byStranger(read(2000, ok, 30))),
}

func judge(doctor edit) *check.Verdict {
	h := ht.Healthy()
	doctor(h)
	return check.Judge(h)
}

func TestHealthyHistoryHoldsEveryPromise(t *testing.T) {
	verdict := check.Judge(ht.Healthy())
	require.Len(t, verdict.Promises, 6)
	for _, promise := range verdict.Promises {
		require.Equal(t, check.Held, promise.Status, verdict.String())
	}
}

func TestEmptyHistoryProvesNothing(t *testing.T) {
	for _, promise := range check.Judge(new(history.History)).Promises {
		require.Equal(t, check.NoEvidence, promise.Status)
	}
}

func TestQuietRoundsAreNoEvidenceThatRelaysSettle(t *testing.T) {
	verdict := judge(func(h *history.History) {
		for _, ask := range h.Asks {
			if ask.Kind == history.Settled {
				ask.Kind, ask.Round = history.Probe, 99
			}
		}
	})
	require.Zero(t, verdict.Check("settled_agreement").Judged)
}

func TestTheSummaryClaimsOnlyThePromisesThatWereTested(t *testing.T) {
	verdict := check.Judge(ht.Healthy())
	require.Equal(t, "PASS: no promise was violated. P1, P2, P3, P4, P5, P6 held. The run did not test P7, P8, P9, P10.", verdict.Summary())

	verdict.Promises = append(verdict.Promises, check.Promise{Name: "P9", Status: check.Held})
	require.Equal(t, "PASS: no promise was violated. P1, P2, P3, P4, P5, P6, P9 held. The run did not test P7, P8, P10.", verdict.Summary())

	verdict.Violations, verdict.Promises[1].Status, verdict.Promises[3].Status = 1, check.Violated, check.NoEvidence
	require.Equal(t, "FAIL: the run violated P2. P1, P3, P5, P6, P9 held. The run did not test P4, P7, P8, P10.", verdict.Summary())
}

func TestDoctoredHistoriesFail(t *testing.T) {
	for _, c := range convictions {
		t.Run(c.name, func(t *testing.T) {
			verdict := judge(c.doctor)
			result := verdict.Check(c.rule)
			require.Positive(t, result.Violations, verdict.String())
			require.NotEmpty(t, result.Examples[0].Records)
			require.Contains(t, verdict.String(), result.Examples[0].Explanation)
		})
	}
}

func TestEveryRuleHasADoctoredHistory(t *testing.T) {
	var doctored []string
	for _, c := range convictions {
		doctored = append(doctored, c.rule)
	}
	for _, promise := range check.Judge(ht.Healthy()).Promises {
		for _, result := range promise.Checks {
			require.Contains(t, doctored, result.Name)
		}
	}
}

func TestStatedExceptionsPass(t *testing.T) {
	for name, doctor := range acquittals {
		t.Run(name, func(t *testing.T) {
			verdict := judge(doctor)
			require.Zero(t, verdict.Violations, verdict.String())
		})
	}
}

func equivocatedWith(votes float64) func(*history.History) {
	return func(h *history.History) {
		h.Add(history.Signing{At: ht.At(-900), OnChain: ht.At(-800), Block: ht.Block(20)})
		h.Publications[0].Votes = votes
	}
}
