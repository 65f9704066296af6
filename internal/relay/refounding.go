package relay

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
)

// A new network takes what its voters have for all that there is, so none of its followers may have voted last in the old one.
// A voter may have been down as a seat moved. So one whose folder or roster tells of an old network takes no part,
// which holds the founding back, until each follower has said so itself.

const (
	askPast = rpc.Procedure[struct{}, past]("relay.past")
	// pastPatience is how long each round of asking takes.
	pastPatience = time.Second
	// namedFollowers is how many of the silent ones the status lists.
	namedFollowers = 8
)

// past is what a relay knows of the network before this one.
type past struct {
	// VotedLast is set if it voted in the last roster that it saw. Over is set once this network has been founded.
	VotedLast, Over bool
}

type refounding struct {
	// lastSeats is nil unless the folder comes from another network.
	lastSeats []membership.Seat
	// unheard has the followers that this voter waits for, and is nil if it waits for none.
	unheard atomic.Pointer[[]config.Member]
}

// checkFounding keeps a voter, and so its network, from starting on a first roster that would deny what the last network confirmed.
func (r *Relay) checkFounding(last datadir.Voted) error {
	installed := r.rosterFile.Load()
	if last.Seats == nil && !installed.FoundedAgain || installed.Replaces != 0 || installed.Network() == last.Network {
		return nil
	} else if r.refounding.lastSeats = last.Seats; !r.setup.Self.Voter {
		return nil
	}
	if followers := slices.DeleteFunc(slices.Clone(installed.Relays), func(m config.Member) bool { return m.Voter }); len(followers) > 0 {
		r.refounding.unheard.Store(&followers)
	}
	if err := installed.CheckSurvivors(last.Seats); err != nil {
		return fmt.Errorf("%s: %w; if its disk is lost, or it had stopped voting, delete voter.json here", r.setup.Relay.Roster, err)
	}
	return nil
}

func (r *Relay) tellPast(context.Context, roster.RelayID, struct{}) (past, error) {
	voted := slices.ContainsFunc(r.refounding.lastSeats, func(seat membership.Seat) bool { return seat.IsOf(r.setup.Self.PeerKey) })
	own := past{VotedLast: voted}
	r.driver.inspect(func(epochs *membership.Epochs, _ node.Time) { own.Over = !epochs.IsDraft() })
	return own, nil
}

// hearFollowers asks the voters too, since a folder may be restored into a network that has long been founded.
func (r *Relay) hearFollowers(ctx context.Context) error {
	for unheard := r.refounding.unheard.Load(); unheard != nil; unheard = r.refounding.unheard.Load() {
		round, cancel := context.WithTimeout(ctx, pastPatience)
		var calls sync.WaitGroup
		asked := slices.Concat(*unheard, slices.DeleteFunc(slices.Clone(r.setup.Roster.Relays), func(m config.Member) bool { return !m.Voter || m.ID == r.setup.Self.ID }))
		said, failures := make([]past, len(asked)), make([]error, len(asked))
		for i, m := range asked {
			calls.Go(func() {
				if said[i], failures[i] = askPast.Call(round, r.calls, m.ID, struct{}{}); said[i].Over {
					cancel() // a voter with a new disk need not wait for the silent
				}
			})
		}
		calls.Wait()
		cancel()
		var left []config.Member
		over := slices.ContainsFunc(said, func(p past) bool { return p.Over })
		for i, m := range *unheard {
			if said[i].VotedLast && !over {
				return fmt.Errorf("%s: %w; if it had stopped voting, delete voter.json there", r.setup.Relay.Roster, config.DemotedSurvivor(m.Name))
			} else if failures[i] != nil && !over {
				left = append(left, m)
			}
		}
		if len(left) == 0 {
			r.refounding.unheard.Store(nil)
		} else if r.refounding.unheard.Store(&left); !wait.For(ctx, pastPatience/4) {
			break
		}
	}
	return nil
}

func (r *Relay) refoundingNote() string {
	unheard := r.refounding.unheard.Load()
	if unheard == nil {
		return ""
	}
	var names []string
	for _, m := range (*unheard)[:min(len(*unheard), namedFollowers)] {
		names = append(names, m.Name)
	}
	return fmt.Sprintf("the network is founded again once each follower has said that it was no voter, and %d have not, such as %s: "+
		"start them, or leave them out of the roster and add them later", len(*unheard), strings.Join(names, ", "))
}
