package collateral

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// maxHeld claims wait for one lien. Their senders ask again.
const maxHeld = 64

// Lien is an effect: the list of builders must record, on disk, that a pledged block is being sold unproved. Liened follows.
type Lien struct {
	auction.Pledge
	// ToQuorum asks for a confirmed write, which the newest roster's voters take. Otherwise this relay's disk will do.
	ToQuorum bool
}

type stage uint8

const (
	unwritten stage = iota
	syncing
	synced
	confirmed
	discharged
)

type lien struct {
	auction.Pledge
	stage stage
	// claim is the first that needed it, and held are those that wait for the disk.
	claim *message.Claim
	held  []heldClaim
}

type heldClaim struct {
	from  host.Route
	claim *message.Claim
}

// OnClaim lets delivery vote on a claim once each of its pledges has a lien, or needs none.
func (k *Keeper) OnClaim(from host.Route, m *message.Claim) {
	if claimed, _ := k.node.Sold(m.Slot, m.Proposer); m.Probe && !claimed {
		k.node.Claim(from, m) // the answer is no vote
		return
	}
	for _, pledge := range m.Pledges {
		l := k.lienFor(pledge, m)
		if l == nil {
			return
		}
		if l.stage == unwritten || l.stage == synced && k.node.MakesWay() {
			k.write(l, k.node.MakesWay())
		}
		if l.stage == syncing {
			l.held = append(l.held[:min(len(l.held), maxHeld-1)], heldClaim{from, m})
			return
		}
	}
	k.node.Claim(from, m)
}

// lienFor finds or starts one. It returns nil if the collateral may have gone on to back a later slot.
func (k *Keeper) lienFor(pledge auction.Pledge, claim *message.Claim) *lien {
	if at := slices.IndexFunc(k.liens, func(l *lien) bool { return l.Pledge == pledge }); at >= 0 {
		return k.liens[at]
	}
	l := &lien{Pledge: pledge, claim: claim}
	switch {
	case k.isNeedless(l):
		k.discharge(l)
	case pledge.Slot < k.window.Oldest() || k.isOver(pledge.Slot) || k.backsLater(pledge):
		return nil
	}
	k.liens = append(k.liens, l)
	return l
}

func (k *Keeper) write(l *lien, toQuorum bool) {
	l.stage = syncing
	k.Emit(Lien{Pledge: l.Pledge, ToQuorum: toQuorum})
}

// Liened takes the outcome of a Lien, and how long ago a voter's list was last refilled from this relay's.
func (k *Keeper) Liened(job Lien, onDisk bool, sinceRefill time.Duration) {
	at := slices.IndexFunc(k.liens, func(l *lien) bool { return l.Pledge == job.Pledge && l.stage == syncing })
	if at < 0 {
		return
	}
	l := k.liens[at]
	switch {
	case !onDisk:
		l.stage, l.held = unwritten, nil // it is kept, since the list obeys it until it is discharged
	case job.ToQuorum:
		l.stage = confirmed
	case sinceRefill < k.KeptExpiry(): // that voter may have lost a lien whose vote still counts
		k.write(l, true)
	default:
		l.stage = synced
	}
	k.letGo(l)
}

func (k *Keeper) letGo(l *lien) {
	held := l.held
	l.held = nil
	for _, h := range held {
		k.OnClaim(h.from, h.claim)
	}
}
