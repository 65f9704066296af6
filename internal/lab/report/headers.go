package report

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// valueDelay is how long before an ask a bid must be due to count against it.
const valueDelay = 250 * time.Millisecond

// Agreement is the fraction of rounds in which every majority-side relay named
// one winner. A refusal spoils a round. A round with no bid anywhere is left out.
type Agreement struct {
	InBurst  *float64 `json:"in_burst"`
	NoDate   *float64 `json:"no_date"`
	Apart1ms *float64 `json:"apart_1ms"`
	Apart5ms *float64 `json:"apart_5ms"`
	Settled  *float64 `json:"settled"`
	// Rounds counts the rounds behind each fraction.
	Rounds map[history.AskKind]int `json:"rounds"`
}

func agreement(x *evidence.Index) Agreement {
	counts := make(map[history.AskKind]int)
	fraction := func(kind history.AskKind) *float64 {
		agreed := 0
		for _, round := range x.Rounds(kind) {
			if round = contested(x, round); round == nil || (kind == history.Settled && !x.Settled(round)) {
				continue
			}
			counts[kind]++
			if round[0].Outcome == history.OK && round.Dissenter() == nil {
				agreed++
			}
		}
		return ratio(agreed, counts[kind])
	}
	return Agreement{
		InBurst: fraction(history.SameDate), NoDate: fraction(history.NoDate),
		Apart1ms: fraction(history.Apart1ms), Apart5ms: fraction(history.Apart5ms),
		Settled: fraction(history.Settled), Rounds: counts,
	}
}

// contested drops the refusals that were in order, and returns nil if what is left shows nothing.
func contested(x *evidence.Index, round evidence.Round) evidence.Round {
	round = evidence.Filter(round, func(ask *history.Ask) bool {
		during := x.Network.During(ask.Slot, ask.Sent, ask.Answered)
		return during.MajoritySide(ask.Relay) && (evidence.Answered(ask) || x.AskExcuse(ask).Fair() && !during.Starved(ask.Relay))
	})
	if len(round) < 2 || !slices.ContainsFunc(round, func(ask *history.Ask) bool { return ask.Outcome != history.NoBid }) {
		return nil
	}
	return round
}

// ValueShare is the value served as a share of the best bid due at least 250 ms
// before the ask. Settled asks are left out.
type ValueShare struct {
	N int `json:"n"`
	// Mean caps each ask at 1, so that a newer bid cannot make up for a stale answer.
	Mean     *float64 `json:"mean"`
	Uncapped *float64 `json:"uncapped_mean"`
	Min      *float64 `json:"min"`
}

func valueShare(x *evidence.Index) ValueShare {
	asks := evidence.Filter(x.Asks, func(ask *history.Ask) bool { return evidence.Answered(ask) && ask.Kind != history.Settled })
	var share ValueShare
	var capped, uncapped float64
	for _, group := range evidence.GroupBy(asks, func(ask *history.Ask) history.Key { return ask.Key }) {
		if x.Auction(group[0].Key).HasLanes() {
			continue // its highest bid need not stand
		}
		ladder := contenders(x, x.Auction(group[0].Key))
		for _, ask := range group {
			best := ladder.At(ask.Began().Add(-valueDelay))
			if best == nil || best.Value == (history.Value{}) {
				continue
			}
			served := ask.Served.Value.Float() / best.Value.Float()
			share.N++
			capped, uncapped = capped+min(served, 1), uncapped+served
			if share.Min == nil || served < *share.Min {
				share.Min = &served
			}
		}
	}
	share.Mean, share.Uncapped = ratio(capped, float64(share.N)), ratio(uncapped, float64(share.N))
	return share
}
