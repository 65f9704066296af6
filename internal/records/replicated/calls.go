package replicated

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/records/quorum"
	"github.com/tollgate-relay/tollgate/internal/records/standing"
)

const (
	// callTimeout is when a peer, or a whole region, is given up on.
	callTimeout = 4 * time.Second
	// patience is how long a voter has before the next in its region is asked too.
	patience = 400 * time.Millisecond
)

var (
	errNoVoter     = errors.New("this relay has no seat yet")
	errOtherRoster = errors.New("the roster is changing")
	errRecovering  = errors.New("this voter has yet to recover from its restart")
)

// handler answers a call. Every request and every reply is a list of byte strings.
type handler func(ctx context.Context, request [][]byte) (reply [][]byte, err error)

type message struct {
	Items [][]byte
	// Serial is that of the roster whose quorum the caller is counting.
	Serial uint64
	// Calm is that of a reply to a write.
	Calm time.Duration
}

// tiers has the methods that write, and who answers each.
var tiers = map[string]standing.Tier{
	methodHold: standing.Holder, methodVote: standing.Holder, methodCoordinate: standing.Coordinator, methodCanvass: standing.Coordinator,
}

// serve answers a call. What counts toward a quorum is answered only under the caller's roster.
func (t *Table) serve(ctx context.Context, method string, request message) (reply message, err error) {
	handle := func() error {
		reply.Items, err = t.handlers[method](ctx, request.Items)
		return err
	}
	switch method {
	case methodCoordinate, methodCanvass, methodVote, methodGather, methodLookup:
		err = t.Under(request.Serial, handle)
	case methodHold:
		// Records are welcome under any roster, and stay when this relay catches up with a later roster.
		sure := ask(t, (*standing.Copy).MayConfirm)
		if handle() == nil && !ask(t, func(c *standing.Copy) bool { return c.Confirms(request.Serial) }) {
			err = errOtherRoster
		} else if err == nil && !sure {
			err = errRecovering
		}
	default:
		err = handle()
	}
	if tier, writes := tiers[method]; writes {
		reply.Calm = ask(t, func(c *standing.Copy) time.Duration { return c.Calm(tier) })
	}
	return reply, err
}

func (t *Table) procedure(method string) rpc.Procedure[message, message] {
	return rpc.Procedure[message, message](t.config.Name + "." + method)
}

// call asks a relay, which may be this one.
func (t *Table) call(ctx context.Context, view View, to roster.RelayID, method string, items [][]byte) ([][]byte, error) {
	request := message{Items: items, Serial: view.Serial}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var reply message
	var err error
	if to == t.config.Self {
		reply, err = t.serve(ctx, method, request)
	} else {
		reply, err = t.procedure(method).Call(ctx, t.config.Peers, to, request)
	}
	if tier, writes := tiers[method]; writes && err == nil {
		t.tell(func(c *standing.Copy) { c.Acknowledged(tier, reply.Calm) })
	}
	return reply.Items, err
}

// callRegion returns the first answer from any of a region's voters. It starts
// with this relay, or else the one that answered last.
func (t *Table) callRegion(ctx context.Context, view View, region roster.Region, method string, request [][]byte) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	voters := view.Roster.Voters(region)
	first := slices.Index(voters, t.config.Self)
	if first < 0 {
		first = int(t.answering[region].Load()) % len(voters)
	}
	return hedge.First(ctx, slices.Concat(voters[first:], voters[:first]), patience, func(ctx context.Context, voter roster.RelayID) ([][]byte, error) {
		if t.givesWay(view) {
			return nil, errGivesWay
		}
		reply, err := t.call(ctx, view, voter, method, request)
		if err == nil {
			t.answering[region].Store(uint32(slices.Index(voters, voter)))
		}
		return reply, err
	})
}

// callMostRegions calls every region, and joins the replies of the first majority.
// The other calls carry on until ctx ends, so that slower regions get their copy too.
func (t *Table) callMostRegions(ctx context.Context, method string, request [][]byte) ([][]byte, error) {
	view, err := t.InForce()
	if err != nil {
		return nil, err
	}
	members := view.Roster
	var regions []roster.Region
	for region := range members.Regions() {
		regions = append(regions, region)
	}
	return callMost(ctx, regions, members.MostRegions, func(region roster.Region) ([][]byte, error) {
		return t.callRegion(ctx, view, region, method, request)
	})
}

// writeMostRegions is callMostRegions for a write, which it makes again if a voter was refilled meanwhile.
func (t *Table) writeMostRegions(method string, records [][]byte) ([][]byte, error) {
	for first := t.config.Group.now(); ; {
		began := t.config.Group.now()
		if began > first+callTimeout {
			return nil, errPartial
		}
		replies, err := t.callMostRegions(t.life, method, records)
		if err != nil || ask(t, func(c *standing.Copy) bool { return c.Stands(began) }) {
			return replies, err
		}
	}
}

// callMostVoters is callMostRegions for the voters of this relay's region.
func (t *Table) callMostVoters(ctx context.Context, method string, request [][]byte) ([][]byte, error) {
	view, err := t.InForce()
	if err != nil {
		return nil, err
	}
	members := view.Roster
	self, listed := members.Member(t.config.Self)
	if !listed {
		return nil, errNoVoter
	}
	mostVoters := func(in func(roster.RelayID) bool) bool { return members.MostVoters(self.Region, in) }
	return callMost(ctx, members.Voters(self.Region), mostVoters, func(voter roster.RelayID) ([][]byte, error) {
		return t.call(ctx, view, voter, method, request)
	})
}

// callMost joins the replies. If it fails, a refusal for a change of roster is the cause that it gives, whichever failure came last.
func callMost[K comparable](ctx context.Context, asked []K, enough func(func(K) bool) bool, call func(K) ([][]byte, error)) ([][]byte, error) {
	var refusal atomic.Pointer[error]
	replies, err := quorum.Call(ctx, asked, enough, 0, func(one K) ([][]byte, error) {
		reply, err := call(one)
		if tellsOfChange(err) {
			refusal.Store(&err)
		}
		return reply, err
	})
	if told := refusal.Load(); err != nil && ctx.Err() == nil && told != nil {
		err = *told
	}
	return slices.Concat(replies...), err
}
