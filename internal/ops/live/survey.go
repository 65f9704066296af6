package live

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

const (
	methodLook    = "live/1/look"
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

// round is the outcome of one question about an auction.
type round struct {
	Slot     auction.Slot `json:"slot"`
	Asked    int          `json:"asked"`
	Answered int          `json:"answered"`
	Agreed   bool         `json:"agreed"`
}

// survey asks a relay in each region the same question, again and again while a page is open.
type survey struct {
	mu     sync.Mutex
	next   time.Time
	busy   bool
	turn   int
	looks  []look
	rounds []round
}

// surveyed returns the latest results, and starts another round if one is due.
func (p *Page) surveyed() ([]look, []round) {
	s := &p.survey
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); !s.busy && now.After(s.next) {
		s.busy, s.next = true, now.Add(surveyEvery)
		s.turn++
		go p.runRound(sample(p.config.Roster(), s.turn))
	}
	return s.looks, slices.Clone(s.rounds)
}

// sample picks a relay from each region, and another on the next turn.
func sample(members *config.Roster, turn int) (picked []config.Member) {
	for _, region := range members.Regions {
		relays := slices.DeleteFunc(slices.Clone(members.Relays), func(m config.Member) bool { return m.Region != region })
		picked = append(picked, relays[turn%len(relays)])
	}
	return picked
}

func (p *Page) runRound(relays []config.Member) {
	ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
	defer cancel()
	q := question{AsOf: p.config.Now()}
	if key, found := p.config.Board.contested(p.config.Closed()); found {
		q.Key = &key
	}
	looks := make([]look, len(relays))
	var asking sync.WaitGroup
	for i, m := range relays {
		asking.Go(func() {
			looks[i] = p.ask(ctx, m.ID, q)
			looks[i].Relay, looks[i].Region = m.Name, m.Region
		})
	}
	asking.Wait()

	s := &p.survey
	s.mu.Lock()
	defer s.mu.Unlock()
	s.busy, s.looks = false, looks
	if q.Key != nil {
		s.rounds = append(s.rounds[max(len(s.rounds)-maxRounds+1, 0):], judge(q.Key.Slot, looks))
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

func (p *Page) ask(ctx context.Context, relay roster.RelayID, q question) (l look) {
	if relay == p.config.Self {
		return p.look(ctx, q)
	}
	request, _ := json.Marshal(q) //nolint:errchkjson // Numbers and times always encode.
	if reply, err := p.config.Peers.Call(ctx, relay, methodLook, request); err != nil || json.Unmarshal(reply, &l) != nil {
		return look{Problem: "no answer"}
	}
	return l
}

func (p *Page) handleLook(ctx context.Context, _ roster.RelayID, request []byte) ([]byte, error) {
	var q question
	if err := json.Unmarshal(request, &q); err != nil {
		return nil, err
	}
	return json.Marshal(p.look(ctx, q))
}

func (p *Page) look(ctx context.Context, q question) (l look) {
	if q.Key != nil {
		if winner, err := p.config.Winner(ctx, *q.Key, q.AsOf); err != nil {
			l.Problem = err.Error()
		} else if winner != nil {
			l.Block = winner.Rank.BlockHash.String()
		}
	}
	l.Regions = p.config.Regions()
	return l
}
