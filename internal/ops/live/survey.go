package live

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/ops/survey"
)

const (
	surveyEvery   = 400 * time.Millisecond
	surveyTimeout = 600 * time.Millisecond
	maxRounds     = 60
)

// question asks whom a relay would name as an auction's winner at one moment.
// With no key, it asks only how the regions look.
type question struct {
	Key  *auction.Key
	AsOf time.Time
}

// look is one relay's answer.
type look struct {
	Relay  string `json:"relay"`
	Region string `json:"region"`
	// Block is the winner's hash, and empty if there is no bid or a Problem.
	Block   string          `json:"block"`
	Problem string          `json:"problem"`
	Regions []status.Region `json:"regions"`
}

// round is the outcome of one question.
type round struct {
	// Slot is zero if there was no auction to ask about.
	Slot     auction.Slot `json:"slot"`
	Asked    int          `json:"asked"`
	Answered int          `json:"answered"`
	Agreed   bool         `json:"agreed"`
}

// rounds ask a relay in each region the same question, again and again while a page is open.
type rounds struct {
	mu      sync.Mutex
	next    time.Time
	busy    bool
	started int
	looks   []look
	rounds  []round
}

// surveyed returns the latest results, and starts another round if one is due.
func (p *Page) surveyed(key *auction.Key) ([]look, []round) {
	s := &p.rounds
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); !s.busy && now.After(s.next) {
		s.busy, s.next = true, now.Add(surveyEvery)
		s.started++
		go p.runRound(survey.OnePerRegion(p.config.Roster().Relays, s.started), key)
	}
	return s.looks, slices.Clone(s.rounds)
}

func (p *Page) runRound(relays []config.Member, key *auction.Key) {
	var looks []look
	for _, reply := range p.survey.Ask(context.Background(), surveyTimeout, relays, question{key, p.config.Now()}) {
		l := *cmp.Or(reply.Answer, &look{Problem: "no answer"})
		l.Relay, l.Region = reply.Relay, reply.Region
		looks = append(looks, l)
	}

	s := &p.rounds
	s.mu.Lock()
	defer s.mu.Unlock()
	s.busy, s.looks = false, looks
	// An outage ends the auctions too, and must not leave the last good rounds on show.
	if r := judge(cmp.Or(key, &auction.Key{}).Slot, looks); key != nil || r.Answered < r.Asked {
		s.rounds = append(s.rounds[max(len(s.rounds)-maxRounds+1, 0):], r)
	}
}

func judge(slot auction.Slot, looks []look) round {
	r, winners := round{Slot: slot, Asked: len(looks)}, map[string]bool{}
	for _, l := range looks {
		if l.Problem == "" {
			r.Answered++
			winners[l.Block] = true
		}
	}
	r.Agreed = len(winners) <= 1
	return r
}

func (p *Page) look(ctx context.Context, q question) look {
	s := p.config.Status()
	l := look{Regions: s.Regions}
	if problem := s.Problems.Stopping(status.ServeHeaders); problem != nil {
		l.Problem = problem.Detail
	} else if q.Key == nil {
		return l
	} else if winner, err := p.config.Winner(ctx, *q.Key, q.AsOf); err != nil {
		l.Problem = err.Error()
	} else if winner != nil {
		l.Block = winner.Rank.BlockHash.String()
	}
	return l
}
