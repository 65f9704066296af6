// Package recovery is how a voter that starts earns back its vote.
//
// Quorums prove things because they overlap, and an overlap in a voter that has
// forgotten something proves nothing. So a voter votes, and counts toward freshness,
// only from its floor: the first slot of which it remembers all that it ever did.
// It starts with no floor, and takes the lowest that any of these gives it:
//
//   - its checkpoint, if the machine's memory has kept it. Nothing was forgotten.
//   - the first slot that it cannot have voted in, once the recovery probe has found
//     which that is: see probe.go.
//   - what a quorum without it vouches for, once its old votes have expired.
//     Whatever they helped to decide is known to a member of that quorum.
//   - the first of all slots, if its roster had not yet taken over when it started.
//
// A voter is a witness if its disk has every promise that it made, and a slot above
// which it has not voted. One whose disk is empty or a copy is none until it has a floor.
package recovery

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// NoFloor is above every slot.
const NoFloor = auction.Slot(math.MaxUint64)

const (
	probeInterval = 250 * time.Millisecond
	// savePatience is how long a disk may take over a record before peers are told.
	savePatience = 500 * time.Millisecond
)

// Record is what a voter keeps on disk.
type Record struct {
	// Witness must be cleared, by Doubt, by whoever reads the record from a disk that is a copy.
	Witness bool
	// Slot is the highest that the voter may vote in.
	Slot auction.Slot
	// Hasty is the highest slot in which it may vote for a signed block before that vote is synced, and
	// ClaimsFrom the first of which the disk has lost no vote that was. See claims.go.
	Hasty      auction.Slot `json:",omitempty"`
	ClaimsFrom auction.Slot `json:",omitempty"`
	// Highest is the highest Slot saved under any roster, and Peers the highest that each voter has reported, in roster order.
	Highest auction.Slot `json:",omitempty"`
	Peers   []auction.Slot
	// Inherited lists the voters whose mark in Peers was made under an earlier key, perhaps by another machine.
	Inherited []roster.RelayID `json:",omitempty"`
	// Rekeyed is set if this folder has run under an earlier key. It is package membership's to set.
	Rekeyed bool `json:",omitempty"`
	// LostBids is set, until the voter is a witness again, if its bids have gone and its other files have not.
	LostBids bool `json:",omitempty"`
	// Heir is the relay that this folder makes a witness under later rosters. It is package membership's to set.
	Heir *roster.RelayID `json:",omitempty"`
	// Tenure is package membership's to set.
	Tenure Tenure `json:",omitzero"`
}

// Tenure has the last slots that are known to be no later roster's: of the roster itself, and of those before it.
type Tenure struct{ Own, Earlier auction.Slot }

// Doubt takes back what a record claims, for a folder that is not as its last run left it.
func (r *Record) Doubt() { r.Witness, r.Heir = false, nil }

// PutBack is an effect: news that a peer remembers more of this voter than its disk does.
type PutBack struct{}

// Save is an effect: it asks for a record to be synced to disk. Saved follows, once the disk works.
type Save struct{ Record Record }

// Node is what recovery needs of the rest of the node.
type Node interface {
	// Slots returns the first and last slots in memory.
	Slots() (oldest, newest auction.Slot)
	// NewProbe returns a question that a voter answers with its State.
	NewProbe() message.Message
	// Recovered is called whenever the voter may vote in more slots than before.
	Recovered()
}

// Recovery is one relay's recovery. A follower's never has a floor.
type Recovery struct {
	host *host.Host
	node Node
	// LaterInstalled shows that the network has run, even if no folder remembers that.
	LaterInstalled bool
	// FoundBy is the last slot from which a quorum with no records may begin without an operator.
	FoundBy auction.Slot
	// sawVotes is set if this folder had run beside another voter before this start.
	sawVotes bool
	// chainSlot is the slot that the beacon nodes said was on sale at the start.
	chainSlot auction.Slot
	startedAt time.Duration

	// ownFloor is the lowest floor that owes nothing to what a quorum vouches for.
	floor, ownFloor auction.Slot
	// record is what the voter knows, saved what its disk does, and found what that did as the run began.
	record, saved, found Record
	marks                *Marks
	// unsavedLoss is set until a loss of claims is on its way to the disk.
	unsavedLoss bool
	// savingSince is when the disk last kept up, or made progress, and saveTook how long it last took to.
	savingSince, saveTook time.Duration

	probe     probe
	nextProbe time.Duration
	// vouched has the floors that voters have reported since the old votes expired.
	vouched map[roster.RelayID]auction.Slot
	// notInForceAt is the latest instant at which the roster is known not to have taken over.
	notInForceAt time.Duration
	// heardOf is the highest slot that a peer knows of, which after a power loss may be in nobody's window.
	heardOf auction.Slot
	// expected is the highest slot in which a vote has been asked for before any auction.
	expected auction.Slot
}

// New starts a recovery. The marks are those of the relay's other rosters, or nil if it has none.
func New(h *host.Host, node Node, saved Record, marks *Marks, chainSlot auction.Slot) *Recovery {
	r := &Recovery{
		host: h, node: node, chainSlot: chainSlot, startedAt: h.Now, floor: NoFloor, ownFloor: NoFloor, record: saved, saved: saved, found: saved, marks: cmp.Or(marks, NewMarks()),
		probe: newProbe(), nextProbe: h.Now, vouched: map[roster.RelayID]auction.Slot{}, notInForceAt: never,
	}
	r.marks.Merge(h.Roster, saved)
	r.sawVotes = saved.Slot > 0 && slices.ContainsFunc(saved.Peers, func(mark auction.Slot) bool { return mark > 0 })
	return r
}

// Resume takes the floor of the last checkpoint, which has been merged.
func (r *Recovery) Resume(floor auction.Slot) {
	if r.record.Witness {
		r.lowerFloor(floor)
	}
}

// Floor returns the first slot of which this voter remembers all that it did, and is still in memory.
func (r *Recovery) Floor() auction.Slot {
	oldest, _ := r.node.Slots()
	return max(r.floor, oldest)
}

// MayVote reports whether a vote in a slot would build on all earlier ones, and be known of after a power loss.
func (r *Recovery) MayVote(slot auction.Slot) bool {
	return r.Floor() <= slot && slot <= r.saved.Slot && r.saved.Witness
}

// Stuck says in which of the two newest slots the disk keeps this voter from voting.
func (r *Recovery) Stuck() message.Abilities {
	stuck := r.sitsOut()
	if r.host.Now-r.savingSince <= savePatience {
		return stuck
	}
	if r.saved.Hasty != r.record.Hasty {
		stuck |= message.StuckIn(r.record.Hasty)
	}
	if r.saved.Slot != r.record.Slot {
		stuck |= message.StuckIn(r.record.Slot) | message.StuckIn(max(r.saved.Slot+1, r.record.Slot-1))
	}
	return stuck
}

func (r *Recovery) isSaving() bool {
	return r.saved.Slot != r.record.Slot || r.saved.Hasty != r.record.Hasty
}

// Untouched returns a slot from which on this voter has never voted, once it has a floor.
func (r *Recovery) Untouched() (slot auction.Slot, known bool) {
	return max(r.newest()+1, r.floor), r.floor != NoFloor
}

func (r *Recovery) newest() auction.Slot {
	_, newest := r.node.Slots()
	return max(newest, r.record.Slot, r.expected)
}

func (r *Recovery) catchingUp() bool {
	oldest, _ := r.node.Slots()
	return r.floor > max(oldest, 1)
}

// Tick records the newest slot, and probes the voters for as long as their replies could lower the floor.
func (r *Recovery) Tick() {
	if !r.host.Self.Voter {
		return
	}
	r.concludeProbe()
	r.Save()
	first := r.nextProbe == r.startedAt
	if !first && !r.catchingUp() || !r.host.Due(r.nextProbe) {
		return
	}
	wait := probeInterval
	if left := r.startedAt + host.VoteExpiry - r.host.Now; left > 0 {
		wait = min(wait, left)
	}
	r.nextProbe = r.host.After(wait)
	r.host.Canvass(r.node.NewProbe(), func(voter roster.RelayID) bool {
		floor, heard := r.vouched[voter]
		return voter == r.host.Self.ID || heard && floor != NoFloor // gossip tells if it falls further
	}, r.host.Now > r.startedAt+host.VoteExpiry+probeInterval/2)
}

// Report returns this relay's part of a State for a peer.
func (r *Recovery) Report(to roster.RelayID) message.Recovery {
	report := message.Recovery{
		Witness: r.record.Witness, Saved: r.saved.Slot, Newest: r.newest(), OnSale: r.onSale(), YouSaved: r.marks.peers[to], Inherited: r.marks.inherited[to],
		NotInForce: r.ageOf(r.notInForceAt), Waived: r.ageOf(r.probe.waivedAt),
	}
	if report.Waived != nil {
		report.Gone = r.probe.gone
	}
	return report
}

// MayBePutBack reports whether this voter trusts its disk, and has yet to hear enough peers to be sure of it.
func (r *Recovery) MayBePutBack() bool {
	return r.host.Self.Voter && r.floor == NoFloor && r.record.Witness
}

// Heard takes in a peer's State, all the rest of which has been merged.
func (r *Recovery) Heard(peer roster.RelayID, state *message.State) {
	report := &state.Recovery
	if r.heardOf = max(r.heardOf, report.Newest); !r.record.Witness {
		r.marks.heardOf = max(r.marks.heardOf, r.heardOf)
	}
	if !r.host.Self.Voter || !r.host.Roster.Votes(peer) || peer == r.host.Self.ID {
		return
	}
	r.marks.raise(peer, report.Saved, false)
	if r.MayBePutBack() && report.YouSaved > r.marks.own && (!report.Inherited || r.record.Rekeyed) {
		r.record.Witness = false // the disk was put back in a way that it could not tell
		r.host.Emit(PutBack{})
	}
	r.NotInForceAt(instantOf(report.NotInForce, state.Asked))
	r.waiveAt(instantOf(report.Waived, state.Asked), report.Gone)
	r.noteReply(peer, report)
	if r.catchingUp() && state.Asked.At >= r.startedAt+host.VoteExpiry {
		r.noteVouched(peer, state.VouchesFrom)
	}
	r.Save()
}

func (r *Recovery) noteVouched(peer roster.RelayID, floor auction.Slot) {
	if r.vouched[peer] = floor; floor >= r.floor {
		return
	}
	for _, slot := range slices.Compact(slices.Sorted(maps.Values(r.vouched))) {
		if r.host.Roster.IsQuorum(func(voter roster.RelayID) bool { from, ok := r.vouched[voter]; return ok && from <= slot }) {
			r.lowerFloor(slot)
			return
		}
	}
}

// NotInForceAt takes in proof that the roster had not taken over at an instant. If this
// run had begun by then, no earlier run can have done anything under the roster.
func (r *Recovery) NotInForceAt(at time.Duration) {
	r.notInForceAt = max(r.notInForceAt, at)
	if at >= r.startedAt && r.host.Self.Voter {
		r.lowerOwnFloor(0)
	}
}

// Predates reports whether this run is known to have begun before the roster took over.
func (r *Recovery) Predates() bool { return r.notInForceAt >= r.startedAt }

// lowerOwnFloor takes a slot from which on no earlier run has voted.
func (r *Recovery) lowerOwnFloor(to auction.Slot) {
	r.ownFloor, r.record.ClaimsFrom = min(r.ownFloor, to), min(r.record.ClaimsFrom, to)
	r.lowerFloor(to)
}

func (r *Recovery) lowerFloor(to auction.Slot) {
	if to < r.floor {
		r.floor = to
		r.node.Recovered()
	}
}

// Save brings the disk up to the newest slot. That waits for a floor, so that a disk
// which was put back stays behind what peers remember until they have been asked.
// A floor ahead of the chain may rest on wrong clocks, and so makes no witness yet.
func (r *Recovery) Save() {
	if r.floor == NoFloor {
		return
	}
	newest, hasty := r.newest(), r.hasteDue()
	if newest > r.record.Slot || hasty > r.record.Hasty || !r.record.Witness && r.floor <= newest+1 || r.unsavedLoss {
		if !r.isSaving() {
			r.savingSince = r.host.Now
		}
		if !r.record.Witness {
			r.Renew()
			r.record.ClaimsFrom = min(r.ownFloor, max(newest, r.heardOf)+1)
		}
		r.record.Slot, r.record.Hasty, r.record.Witness = newest, hasty, r.record.Witness || r.floor <= newest+1
		r.record.LostBids, r.unsavedLoss = r.record.LostBids && !r.record.Witness, false
		r.host.Emit(Save{Record: r.marks.Onto(r.host.Roster, r.record)})
	}
}

// Expect has the disk brought up to a slot that is on sale, though no auction in it is known.
func (r *Recovery) Expect(slot auction.Slot) {
	r.expected = max(r.expected, slot)
	r.Save()
}

// Renew notes that a new or restored folder is up to date, so that what peers remember of an earlier one is not held against it.
func (r *Recovery) Renew() { r.marks.own = max(r.marks.own, r.newest(), r.heardOf, r.marks.heardOf) }

// Saved reports that a record is synced to disk.
func (r *Recovery) Saved(record Record) {
	host.Assert(r.saved.Slot <= record.Slot && record.Slot <= r.record.Slot, "the slot on disk only rises, and only when asked")
	if r.isSaving() {
		r.saveTook = r.host.Now - r.savingSince
	}
	r.saved, r.marks.own = record, max(r.marks.own, record.Slot)
	r.savingSince = r.host.Now
	r.node.Recovered()
}
