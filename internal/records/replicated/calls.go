package replicated

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/records/quorum"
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
}

// serve answers a call. What counts toward a quorum is answered only under the caller's roster.
func (t *Table) serve(ctx context.Context, method string, request message) (reply [][]byte, err error) {
	handle := func() error {
		reply, err = t.handlers[method](ctx, request.Items)
		return err
	}
	switch method {
	case methodCoordinate, methodCanvass, methodVote, methodGather, methodLookup:
		err = t.Under(request.Serial, handle)
	case methodHold:
		// Records are welcome from anyone, and stay when this relay catches up with a later roster.
		sure := t.standing.isSure()
		if handle() == nil && request.Serial < t.newest() {
			err = errOtherRoster
		} else if err == nil && !sure {
			err = errRecovering
		}
	default:
		err = handle()
	}
	return reply, err
}

// Under runs this relay's part in a roster's quorum, and fails unless that roster is the newest throughout.
// Any quorum of an earlier one has a voter that knows better, so a relay that has missed a change finds none.
func (t *Table) Under(serial uint64, work func() error) error {
	if t.View().Serial != serial || t.newest() != serial {
		return errOtherRoster
	}
	err := work()
	if err == nil && t.newest() != serial {
		return errOtherRoster
	}
	return err
}

// newest returns the Serial of the last roster that may have taken over, or a lower bound that is above this one's.
func (t *Table) newest() uint64 { return max(t.View().Serial, t.config.Group.successor.Load()) }

func (t *Table) procedure(method string) rpc.Procedure[message, message] {
	return rpc.Procedure[message, message](t.config.Name + "." + method)
}

// call asks a relay, which may be this one.
func (t *Table) call(ctx context.Context, view View, to roster.RelayID, method string, items [][]byte) ([][]byte, error) {
	request := message{Items: items, Serial: view.Serial}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if to == t.config.Self {
		return t.serve(ctx, method, request)
	}
	reply, err := t.procedure(method).Call(ctx, t.config.Peers, to, request)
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
	replies, err := quorum.Call(ctx, regions, members.MostRegions, 0, func(region roster.Region) ([][]byte, error) {
		return t.callRegion(ctx, view, region, method, request)
	})
	return slices.Concat(replies...), err
}

// callMostVoters does the same with the voters of this relay's region.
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
	replies, err := quorum.Call(ctx, members.Voters(self.Region), mostVoters, 0, func(voter roster.RelayID) ([][]byte, error) {
		return t.call(ctx, view, voter, method, request)
	})
	return slices.Concat(replies...), err
}
