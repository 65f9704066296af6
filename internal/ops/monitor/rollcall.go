package monitor

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/ops/survey"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	callEvery = 2 * time.Second
	// A round calls this many relays in turn, and as many of those that were amiss, so its cost does not grow with the roster.
	callsPerRound = 8
	// Followers all call the voters, so in a large roster only about this many do in any round.
	callers     = 100
	silentAfter = 2
)

// RollCall finds what gossip does not carry: whether followers run, whether relays
// share their settings, and what keeps another relay from its work. It is safe for concurrent use.
type RollCall struct {
	self   roster.RelayID
	relays func() []config.Member
	survey *survey.Survey[struct{}, status.Report]
	// own is nil until the monitor has had its first look.
	own atomic.Pointer[status.Report]

	mu                  sync.Mutex
	amiss               map[roster.RelayID]absentee
	lastWell, lastAmiss roster.RelayID
}

// absentee is a relay that missed its last calls, or reported something.
type absentee struct {
	missed int
	report status.Report
}

// NewRollCall also has this relay answer its peers' calls.
func NewRollCall(peers rpc.Peers, self roster.RelayID, relays func() []config.Member) *RollCall {
	c := &RollCall{self: self, relays: relays, amiss: map[roster.RelayID]absentee{}, lastWell: self}
	c.survey = survey.New(peers, self, "status/1/roll", func(context.Context, struct{}) status.Report { return c.ownReport() })
	return c
}

func (c *RollCall) ownReport() (report status.Report) {
	if own := c.own.Load(); own != nil {
		return *own
	}
	return report
}

func (c *RollCall) run(ctx context.Context) {
	for range wait.Every(ctx, callEvery) {
		if relays := c.relays(); c.votes(relays) || rand.IntN(len(relays)+1) < callers { //nolint:gosec // only spreads the load
			c.call(ctx)
		}
	}
}

func (c *RollCall) votes(relays []config.Member) bool {
	return slices.ContainsFunc(relays, func(m config.Member) bool { return m.ID == c.self && m.Voter })
}

func (c *RollCall) call(ctx context.Context) {
	called := c.due()
	replies := c.survey.Ask(ctx, survey.Patience, called, struct{}{})
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, reply := range replies {
		switch id := called[i].ID; {
		case reply.Answer == nil:
			c.amiss[id] = absentee{missed: c.amiss[id].missed + 1}
		case len(reply.Answer.Problems) > 0 || !maps.Equal(reply.Answer.Terms, c.ownReport().Terms):
			c.amiss[id] = absentee{report: *reply.Answer}
		default:
			delete(c.amiss, id)
		}
	}
}

// due picks a round's relays. Two followers have no session, and are not made to set one up.
func (c *RollCall) due() []config.Member {
	relays := slices.SortedFunc(slices.Values(c.relays()), func(a, b config.Member) int { return cmp.Compare(a.ID, b.ID) })
	voting := c.votes(relays)
	c.mu.Lock()
	defer c.mu.Unlock()
	var well, amiss []config.Member
	kept := map[roster.RelayID]absentee{}
	for _, m := range relays {
		switch last, isAmiss := c.amiss[m.ID]; {
		case m.ID == c.self || !voting && !m.Voter:
		case isAmiss:
			amiss, kept[m.ID] = append(amiss, m), last
		default:
			well = append(well, m)
		}
	}
	c.amiss = kept
	return append(inTurn(well, &c.lastWell), inTurn(amiss, &c.lastAmiss)...)
}

// inTurn picks the relays that follow the last one called. They must be in order of id.
func inTurn(relays []config.Member, last *roster.RelayID) (picked []config.Member) {
	next := max(slices.IndexFunc(relays, func(m config.Member) bool { return m.ID > *last }), 0)
	for i := range min(len(relays), callsPerRound) {
		m := relays[(next+i)%len(relays)]
		picked, *last = append(picked, m), m.ID
	}
	return picked
}

// Peers returns the relays with which something is amiss. It takes the wire versions of those whose hellos fail.
func (c *RollCall) Peers(mismatches map[roster.RelayID]transport.Mismatch) (peers []status.Peer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range c.relays() {
		last, isAmiss := c.amiss[m.ID]
		peer := status.Peer{Name: m.Name, Region: m.Region, Voter: m.Voter, Silent: last.missed >= silentAfter, Report: last.report}
		if version, failed := mismatches[m.ID]; failed {
			peer.Mismatch = status.Mismatch(version)
		}
		if isAmiss || peer.Mismatch != "" {
			peers = append(peers, peer)
		}
	}
	return peers
}
