// Package survey asks many relays one question on an operator's behalf.
package survey

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// Patience is enough for any relay that runs and is in reach.
const Patience = 2 * time.Second

// Survey is a question of type Q, to which each relay has an answer of type A.
// Both travel as JSON, which is the form that operators are given too.
type Survey[Q, A any] struct {
	peers  rpc.Peers
	self   roster.RelayID
	method rpc.Method
	answer func(context.Context, Q) A
}

// Reply is one relay's part of a survey.
type Reply[A any] struct {
	Relay  string `json:"relay"`
	Region string `json:"region"`
	// Answer is nil if none came in time.
	Answer *A `json:"answer"`
}

// New also has this relay answer its peers' surveys.
func New[Q, A any](peers rpc.Peers, self roster.RelayID, method rpc.Method, answer func(context.Context, Q) A) *Survey[Q, A] {
	peers.SetUrgency(method, transport.Background)
	peers.Handle(method, func(ctx context.Context, _ roster.RelayID, request []byte) ([]byte, error) {
		var question Q
		if err := json.Unmarshal(request, &question); err != nil {
			return nil, err
		}
		return json.Marshal(answer(ctx, question))
	})
	return &Survey[Q, A]{peers, self, method, answer}
}

// Ask returns the relays' replies in their order, once all have answered or patience has run out.
func (s *Survey[Q, A]) Ask(ctx context.Context, patience time.Duration, relays []config.Member, question Q) []Reply[A] {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	replies := make([]Reply[A], len(relays))
	var calls sync.WaitGroup
	for i, m := range relays {
		calls.Go(func() { replies[i] = Reply[A]{m.Name, m.Region, s.askOne(ctx, m.ID, question)} })
	}
	calls.Wait()
	return replies
}

// WithSilent adds a silence for each of some relays that was not asked.
func WithSilent[A any](replies []Reply[A], relays []string) []Reply[A] {
	for _, relay := range relays {
		if !slices.ContainsFunc(replies, func(asked Reply[A]) bool { return asked.Relay == relay }) {
			replies = append(slices.Clip(replies), Reply[A]{Relay: relay})
		}
	}
	return replies
}

// OnePerRegion picks a relay from each region, and another in the next round.
func OnePerRegion(relays []config.Member, round int) (picked []config.Member) {
	byRegion := map[string][]config.Member{}
	for _, m := range relays {
		byRegion[m.Region] = append(byRegion[m.Region], m)
	}
	for _, m := range relays {
		if region := byRegion[m.Region]; region[round%len(region)].ID == m.ID {
			picked = append(picked, m)
		}
	}
	return picked
}

func (s *Survey[Q, A]) askOne(ctx context.Context, relay roster.RelayID, question Q) (answer *A) {
	if relay == s.self {
		return new(s.answer(ctx, question))
	}
	request, err := json.Marshal(question)
	if err != nil {
		return nil
	}
	if reply, err := s.peers.Call(ctx, relay, s.method, request); err != nil || json.Unmarshal(reply, &answer) != nil {
		return nil
	}
	return answer
}
