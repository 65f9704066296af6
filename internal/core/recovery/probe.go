package recovery

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// probePatience is how long a witness gives the other voters once a quorum of witnesses has replied.
	probePatience = 500 * time.Millisecond
	// newsLife is how long an instant is passed on to peers.
	newsLife = 10 * time.Second
	never    = freshness.Never
	// A clock that goes back by more than farAhead slots is taken to have been put right.
	farAhead = 3
)

// probe is the recovery probe, by which a voter bounds what it may have done before it started.
//
// A witness could take that from its disk. It still hears a quorum of witnesses and whoever
// else is in reach, since only they can tell it that its disk is a block-level snapshot.
// Any other voter hears every voter, since any one may be the last that remembers a slot or
// a roster change. Only an operator can let it do without some.
type probe struct {
	replies map[roster.RelayID]reply
	endsAt  time.Duration
	over    bool
	// byClock is the slot that this relay's clock last had on sale.
	byClock auction.Slot

	// gone lists the voters that an operator said to do without, at waivedAt.
	gone     []roster.RelayID
	waivedAt time.Duration

	// completeFrom is the first slot that went on sale after every voter had replied, and
	// soundFrom the first after the disk last lost a bid.
	completeFrom, soundFrom auction.Slot
}

// reply has the slots in a voter's first reply, as later ones tell of slots that opened during this run.
type reply struct {
	newest, onSale auction.Slot
	witness        bool
	// sawVote is set if it has run under this roster, if only in a backup, and remembers that this voter has voted.
	sawVote bool
}

func newProbe() probe {
	return probe{replies: map[roster.RelayID]reply{}, endsAt: host.Forever, waivedAt: never, completeFrom: NoFloor}
}

func (r *Recovery) noteReply(peer roster.RelayID, report *message.Recovery) {
	p := &r.probe
	first, heard := p.replies[peer]
	if !heard {
		first = reply{newest: report.Newest, onSale: report.OnSale}
	}
	if first.witness, first.sawVote = report.Witness, report.YouSaved > 0 && (report.Witness || report.Saved > 0); report.OnSale+farAhead < first.onSale {
		first.onSale = report.OnSale
	}
	// A clock that has gained more slots than this run has lasted was behind at first.
	lasted := auction.Slot((r.host.Now-r.startedAt)/r.host.Cadence().Shortest()) + 1
	first.onSale = max(first.onSale, report.OnSale-min(report.OnSale, lasted))
	p.replies[peer] = first
	if !heard && len(r.silent()) == 0 {
		p.completeFrom = r.firstUnsold()
	}
	r.concludeProbe()
}

func (r *Recovery) replied(voter roster.RelayID) bool {
	_, heard := r.probe.replies[voter]
	return heard || voter == r.host.Self.ID
}

func (r *Recovery) silent() []roster.RelayID {
	return slices.DeleteFunc(slices.Clone(r.host.Roster.AllVoters()), r.replied)
}

func (r *Recovery) concludeProbe() {
	switch p := &r.probe; {
	case !p.over && r.heardEnough():
		p.over = true
		if r.mostForgot() && p.waivedAt == never {
			p.waivedAt = r.host.Now // or the rest, who start afresh with it, would now take it for one that remembers
		}
		r.lowerOwnFloor(r.firstUnsold())
	case p.over && r.newest()+farAhead < r.floor && r.firstUnsold()+farAhead < r.floor:
		r.lowerOwnFloor(r.firstUnsold()) // or clocks that were an hour ahead for a moment would cost an hour
	}
}

func (r *Recovery) heardEnough() bool {
	p := &r.probe
	if r.record.LostBids && !slices.ContainsFunc(p.gone, r.host.Roster.Votes) {
		return false // unless a quorum without it can restore them, going on would hide their loss
	}
	needed := func(voter roster.RelayID) bool { return !r.replied(voter) && !slices.Contains(p.gone, voter) }
	if !slices.ContainsFunc(r.host.Roster.AllVoters(), needed) {
		return r.host.Roster.IsQuorum(r.replied) && !r.NeedsConsent()
	}
	if !r.record.Witness {
		return false
	}
	witness := func(voter roster.RelayID) bool { return voter == r.host.Self.ID || p.replies[voter].witness }
	if p.endsAt == host.Forever && r.host.Roster.IsQuorum(witness) {
		p.endsAt = r.host.Now + probePatience
	}
	return r.host.Due(p.endsAt)
}

// mostForgot reports whether the voters that are no witnesses, this one among them, are a quorum.
func (r *Recovery) mostForgot() bool {
	return !r.record.Witness && r.host.Roster.IsQuorum(func(voter roster.RelayID) bool { return r.replied(voter) && !r.probe.replies[voter].witness })
}

// NeedsConsent reports whether only an operator can let this voter go on. A quorum has empty or restored disks, and
// may have handed over to a roster of which the rest never heard. It has not if the network is only now being founded.
func (r *Recovery) NeedsConsent() bool {
	if r.floor != NoFloor || r.probe.waivedAt != never || !r.mostForgot() {
		return false
	}
	return r.firstUnsold() > r.FoundBy || r.KnowsOfAPast()
}

// KnowsOfAPast reports whether anything in reach shows that the network has run.
func (r *Recovery) KnowsOfAPast() bool {
	for _, reply := range r.probe.replies {
		if reply.sawVote {
			return true
		}
	}
	return r.LaterInstalled || r.sawVotes
}

// onSale returns the slot that this relay's clock or its beacon nodes say is on sale.
func (r *Recovery) onSale() auction.Slot {
	byClock := r.host.SlotOnSale(r.host.Wall)
	if byClock+farAhead < r.probe.byClock {
		r.chainSlot = 0 // the beacon nodes may have gone by the same wrong clock
	}
	r.probe.byClock = byClock
	return max(byClock, r.chainSlot)
}

// firstUnsold returns a slot that had not gone on sale when this run began. One voter's
// memory of a slot is proof. Clocks and beacon nodes stand in for memories that were lost,
// but may be wrong, so it takes half of the voters, or this one and another, to be believed.
func (r *Recovery) firstUnsold() auction.Slot {
	sold, own := r.newest(), r.onSale()
	estimates := []auction.Slot{own}
	for _, reply := range r.probe.replies {
		sold, estimates = max(sold, reply.newest, min(own, reply.onSale)), append(estimates, reply.onSale)
	}
	slices.Sort(estimates)
	return max(sold, estimates[(len(estimates)-1)/2]) + 1
}

// WaitsFor returns the voters that keep this one from voting, if it is no witness.
func (r *Recovery) WaitsFor() []roster.RelayID {
	if !r.host.Self.Voter || r.floor != NoFloor || r.record.Witness {
		return nil
	}
	return r.silent()
}

// Waive takes an operator's word that some voters are gone, and remember nothing that the rest
// have lost. It spreads to the voters that are running now, and binds no later run.
func (r *Recovery) Waive(gone []roster.RelayID) {
	r.probe.gone, r.probe.waivedAt = gone, r.host.Now
	r.host.WakeAt(r.host.Now)
}

func (r *Recovery) waiveAt(at time.Duration, gone []roster.RelayID) {
	if at >= r.startedAt && at > r.probe.waivedAt && (len(gone) > 0 || len(r.probe.gone) == 0) {
		r.probe.gone, r.probe.waivedAt = gone, at
	}
}

// Damaged reports that the disk has lost bids during this run, all before some slot, or of any slot if that is zero.
func (r *Recovery) Damaged(before auction.Slot) {
	r.probe.soundFrom = max(r.probe.soundFrom, min(cmp.Or(before, NoFloor), r.newest()+1))
}

// KeptAll reports whether this voter still has every copy that it took in a slot. Denials
// are final, and refusing costs nothing, so here a silent voter is never done without.
func (r *Recovery) KeptAll(slot auction.Slot) bool { return slot >= r.KeptFrom() }

// KeptFrom returns the first slot that KeptAll holds for, or NoFloor.
func (r *Recovery) KeptFrom() auction.Slot { return max(r.probe.completeFrom, r.probe.soundFrom) }

// ageOf returns how long ago an instant was, unless it is no longer news.
func (r *Recovery) ageOf(instant time.Duration) *time.Duration {
	if age := r.host.Now - instant; age < newsLife {
		return &age
	}
	return nil
}

// instantOf undoes a peer's ageOf. It errs on the early side, whatever the rate of the peer's clock.
func instantOf(age *time.Duration, asked message.Stamp) time.Duration {
	if age == nil {
		return never
	}
	return asked.At - *age - *age/20
}
