package replicated

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/quorum"
)

// Records name no author, and spread from any copy that has them. So each relay must know whose it takes.
// It takes none from an outsider. It takes a decision only from a member, and only while it has a quorum's word that its roster
// is still in force: a relay that missed a change would otherwise bring in what an expelled member has decided since.

// Role is what a peer is by this relay's rosters.
type Role uint8

const (
	// Member is listed by an agreed roster that has slots to finish.
	Member Role = iota
	// Leaver was listed by an agreed roster that is still in hand.
	Leaver
	// Outsider is listed only by a file that has not been approved.
	Outsider
)

// RosterLease is how long a quorum's word lasts. A change gives longer notice.
const RosterLease = 2 * time.Second

var (
	errOutsider    = errors.New("the sender is not a member: " + errOtherRoster.Error())
	errUnconfirmed = errors.New("no quorum has said that this relay's roster is still in force")
)

// rosterProof is a quorum's last word that a roster was in force.
type rosterProof struct {
	asking singleflight.Group
	last   atomic.Pointer[provedAt]
}

type provedAt struct {
	serial uint64
	at     time.Duration
}

func (g *Group) roleOf(peer roster.RelayID) Role {
	if g.RoleOf == nil {
		return Member
	}
	return g.RoleOf(peer)
}

// takesFrom fails unless this copy may merge what a peer has. A leaver's decisions count only as a last resort.
func (t *Table) takesFrom(ctx context.Context, peer roster.RelayID, lastResort bool) error {
	g := t.config.Group
	switch role := g.roleOf(peer); {
	case peer == t.config.Self:
		return nil
	case role == Outsider, role == Leaver && t.config.Decides && !lastResort:
		return errOutsider
	case !t.config.Decides || g.knowsRoster():
		return nil
	}
	select {
	case outcome := <-t.proveRoster():
		return outcome.Err
	case <-ctx.Done():
		return errUnconfirmed
	}
}

// Heeds is takesFrom for a decision that comes by gossip. It does not wait, but sees that a later call can succeed.
func (t *Table) Heeds(peer roster.RelayID) bool {
	if t.config.Group.roleOf(peer) != Member {
		return false
	}
	known := t.config.Group.knowsRoster()
	if !known {
		t.proveRoster()
	}
	return known
}

func (g *Group) knowsRoster() bool {
	if g.RoleOf == nil || g.InTouch() {
		return true
	}
	last := g.proof.last.Load()
	return last != nil && last.serial == g.facts().View.Serial && g.now()-last.at < RosterLease
}

// proveRoster makes an empty write, which a voter refuses once it has accepted a successor. No copy need be whole for that, or none could be refilled.
func (t *Table) proveRoster() <-chan singleflight.Result {
	g := t.config.Group
	return g.proof.asking.DoChan("", func() (any, error) {
		began := g.now()
		view, err := t.InForce()
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(t.life, patience*2)
		defer cancel()
		_, err = quorum.Call(ctx, view.Roster.AllVoters(), view.Roster.IsQuorum, 0, func(voter roster.RelayID) (reply message, err error) {
			if voter != t.config.Self {
				reply, err = t.procedure(methodHold).Call(ctx, t.config.Peers, voter, message{Serial: view.Serial})
			}
			if err != nil && strings.Contains(err.Error(), errRecovering.Error()) { // or voters that restart together would wait for each other
				err = nil
			}
			return reply, err
		})
		if err != nil {
			return nil, errUnconfirmed
		}
		g.proof.last.Store(&provedAt{view.Serial, began})
		return nil, nil //nolint:nilnil // there is no result
	})
}
