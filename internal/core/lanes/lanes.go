// Package lanes sees that a bid which has been replaced is no longer served.
//
// A builder's replaceable bid takes the place of all that it has sent with a lower sequence, at whichever relays
// those are stored or still wait. The relay that takes it owes the network that news. Either the bid is stored, or
// the relay issues a cut: a step in the builder's lane that has no bid (cuts.go). The builder is not told
// that its bid was taken until a quorum has voted for one or the other. Freshness then keeps the promise, as it does P2.
//
// Most lowered bids go sooner, as another takes their place (yield.go).
// The package also knows which replaceable bids stand, and so which others are worth storing (standing.go).
package lanes

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/notices"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// A builder may have so many bids that a quorum has yet to hear of, on so many slots and parents.
const maxOwed, maxParents = 8192, 32

// The answers to a bid that was taken and not stored, besides that a firm bid beats it.
var (
	Replaced  = auction.Refuse(auction.Replaced, "not stored, as a later bid has taken its place")
	NotNeeded = auction.Refuse(auction.NotNeeded, "not stored, as better bids were ahead of it for as long as it could wait")
)

var (
	stale       = auction.Refuse(auction.StaleSequence, "already using a newer payload")
	unlisted    = auction.Refuse(auction.NoCancellations, "only a listed builder that has logged in may replace its bids")
	tooMany     = auction.Refuse(auction.Overloaded, "too many of this builder's replacements are in hand")
	unconfirmed = auction.Refuse(auction.Unavailable, "a majority of regions did not confirm in time that earlier bids are replaced")
)

// Node is what a Keeper needs of the rest of its node.
type Node interface {
	MergeCuts(*message.Batches)
	TellFollowers(message.Message)
	// CutStamp returns the network time from which a cut that is issued now should count.
	CutStamp() time.Duration
	// Vote reports whether this relay may vote in a slot, and if so notes that it has.
	Vote(auction.Slot) bool
	// MayVote only reports that.
	MayVote(auction.Slot) bool
	MayTakeBids(auction.Slot) bool
	// FreshAt returns the time before which this relay has all that a quorum had stored for a slot.
	FreshAt(auction.Slot) time.Duration
	// IsBeaten reports whether a firm bid beats a rank in every auction that a bid on a parent and root may be meant for.
	IsBeaten(key auction.Key, parentRoot auction.Hash, rank *auction.Rank) bool
	// These report whether a bid gives way to the next best for now, or for good.
	PassesOver(*auction.Bid) bool
	Withdraws(*auction.Bid) bool
}

// Offer is a replaceable bid of which only the trace has been read.
type Offer struct {
	Request  host.RequestID
	Key      auction.Key
	Rank     auction.Rank
	Sequence uint64
	// ParentRoot is zero unless the bid names it.
	ParentRoot auction.Hash
	// Trusted is set if the builder is listed, and has proved that it is the sender. Anyone can replay a signed trace.
	Trusted bool
	// Again screens it again, unread.
	Again func()
	// overtaken is set if it was declined as stale. It ends no bid while a later one may yet take that bid's place.
	overtaken bool
}

// Keeper is one relay's share of that work.
type Keeper struct {
	*host.Host
	window *window.Window
	node   Node

	lanes map[auction.PublicKey][]*lane
	// attended are those that may have work, in the order that it came.
	attended   []*lane
	unanswered map[host.RequestID]*replacement
	rounds     []*round
	lastRound  uint64
	// issued counts this relay's batches on each parent.
	issued                  map[auction.Key]uint64
	nextReview, nextOverdue time.Duration
	// lastAsked is when a round last began to ask for votes.
	lastAsked time.Duration
	// votedFor has the slots of the rounds that this voter's checkpoint holds.
	votedFor map[roundName]auction.Slot
	heeded   notices.Place
	// seenAt has when each step was first found at the top of its lane.
	seenAt map[*auction.Bid]time.Duration

	inFlight []flight
	yielding []*yielding
}

// lane is what one builder has sent this relay for one slot and parent.
type lane struct {
	key      auction.Key
	latest   Offer
	attended bool
	// declined are the offers that were not taken, but for those that a later one is as low as.
	declined []Offer
	refusals []refusal
	// owed are the replacements that no quorum is known to have, in order of sequence.
	owed []*replacement
	// cutAt is the highest sequence in a round that is under way, and confirmed the highest that a quorum has.
	cutAt, confirmed uint64
	// sought and ceilings are the same for cuts that name a value.
	sought, ceilings auction.Stairs
	nextCeiling      time.Duration
}

type replacement struct {
	Offer
	lane    *lane
	arrived time.Duration
	// answer waits here while the replacement is owed.
	answer *host.Answer
	// abandoned is set once no quorum is sought for it.
	abandoned bool
}

// New returns a keeper that owes nothing.
func New(h *host.Host, w *window.Window, node Node) *Keeper {
	return &Keeper{
		Host: h, window: w, node: node, lanes: map[auction.PublicKey][]*lane{}, issued: map[auction.Key]uint64{},
		seenAt: map[*auction.Bid]time.Duration{}, unanswered: map[host.RequestID]*replacement{}, nextReview: h.Now, nextOverdue: h.Now,
		lastAsked: h.Now - lateBeat, votedFor: map[roundName]auction.Slot{},
	}
}

func (k *Keeper) find(key auction.Key, builder *auction.PublicKey) *lane {
	for _, l := range slices.Backward(k.lanes[*builder]) {
		if l.key == key.Bare() {
			return l
		}
	}
	return nil
}

func (k *Keeper) newLane(key auction.Key, builder auction.PublicKey) *lane {
	l := &lane{key: key.Bare(), latest: Offer{Rank: auction.Rank{Builder: builder}}, nextCeiling: k.Now}
	k.lanes[builder] = append(k.lanes[builder], l)
	return l
}

// attend has a lane reviewed until it is idle again.
func (k *Keeper) attend(l *lane) {
	if !l.attended {
		l.attended, k.attended = true, append(k.attended, l)
	}
}

// Take notes an offer that replaces its builder's earlier ones, whatever becomes of it, or says why it does not.
func (k *Keeper) Take(offer Offer) *auction.Refusal {
	l := k.find(offer.Key, &offer.Rank.Builder)
	switch {
	case !offer.Trusted:
		return unlisted
	case k.IsReplaced(offer.Key, &offer.Rank, offer.Sequence):
		return stale
	case !k.hasRoom(&offer.Rank.Builder, l == nil):
		return tooMany
	case l == nil:
		l = k.newLane(offer.Key, offer.Rank.Builder)
	}
	k.attend(l)
	r := &replacement{Offer: offer, lane: l, arrived: k.Now}
	if l.latest, k.unanswered[offer.Request] = offer, r; offer.Sequence > l.confirmed {
		l.owed = append(l.owed, r)
		k.WakeAt(k.Now + reviewBeat)
	}
	return nil
}

func (k *Keeper) hasRoom(builder *auction.PublicKey, newParent bool) bool {
	owed, parents := 0, len(k.lanes[*builder])
	for _, l := range k.lanes[*builder] {
		owed += len(l.owed)
	}
	return owed < maxOwed && (!newParent || parents < maxParents)
}

// IsReplaced reports whether this relay knows of a bid or cut that takes an offer's place. Of two with one sequence, the better stands.
func (k *Keeper) IsReplaced(key auction.Key, rank *auction.Rank, sequence uint64) bool {
	passedBy := func(other *auction.Rank, otherSequence uint64) bool {
		return cmp.Or(cmp.Compare(otherSequence, sequence), other.Compare(rank)) > 0
	}
	if l := k.find(key, &rank.Builder); l != nil && passedBy(&l.latest.Rank, l.latest.Sequence) {
		return true
	}
	top := k.window.Lanes(key).Of(rank.Builder).Top()
	return top != nil && passedBy(&top.Rank, top.Sequence)
}

// Withhold takes out of an event's effects the answers that would promise what no quorum has voted for yet. Every effect of the node passes here.
func (k *Keeper) Withhold(effects []host.Effect) []host.Effect {
	if len(k.unanswered) == 0 {
		return effects
	}
	kept := effects[:0]
	for _, effect := range effects {
		if answer, is := effect.(host.Answer); is && k.unanswered[answer.Request] != nil {
			r := k.unanswered[answer.Request]
			switch {
			case answer.Refusal == nil: // its own votes will do
				r.lane.confirmed = max(r.lane.confirmed, r.Sequence)
			case !answer.Refusal.Code.Replaces() && k.holds(r.lane, r.Offer, answer.Refusal, r.arrived):
				delete(k.unanswered, r.Request)
				continue
			case !answer.Refusal.Code.Replaces() || r.Sequence <= r.lane.confirmed:
			case r.abandoned:
				effect = host.Answer{Request: r.Request, Refusal: unconfirmed}
			default:
				r.answer = &answer
				continue
			}
			delete(k.unanswered, r.Request)
		}
		kept = append(kept, effect)
	}
	return kept
}

// settle ends the wait of the replacements up to a sequence. Those that a quorum has not confirmed by now are refused.
func (k *Keeper) settle(l *lane, sequence uint64) {
	for len(l.owed) > 0 && l.owed[0].Sequence <= sequence {
		r := l.owed[0]
		l.owed[0], l.owed, r.abandoned = nil, l.owed[1:], true
		switch {
		case r.answer == nil:
		case k.hasLapsed(r):
			k.Refuse(r.Request, NotNeeded)
		case !k.hasANewRoot(r):
			k.Emit(*r.answer)
		case r.Request == l.latest.Request && r.Sequence <= l.confirmed:
			r.Again()
		default:
			k.Refuse(r.Request, NotNeeded)
		}
	}
}

// hasLapsed reports whether an answer that has waited calls its bid beaten on a root which has since got another auction.
func (k *Keeper) hasLapsed(r *replacement) bool {
	root, named := r.answer.Refusal.BeatenOn()
	if !named && r.answer.Refusal.Code == auction.Outbid {
		root = r.ParentRoot
	}
	return root != auction.Hash{} && !k.node.IsBeaten(r.Key, root, &r.Rank)
}

// hasANewRoot reports whether it calls an unread bid beaten on one root, though another that the bid may win on has since been announced.
func (k *Keeper) hasANewRoot(r *replacement) bool {
	_, unread := r.answer.Refusal.BeatenOn()
	return unread && !k.node.IsBeaten(r.Key, r.ParentRoot, &r.Rank)
}

// Forget drops what concerns the slots that have left the window.
func (k *Keeper) Forget() {
	oldest := k.window.Oldest()
	maps.DeleteFunc(k.seenAt, func(bid *auction.Bid, _ time.Duration) bool { return bid.Key.Slot < oldest })
	maps.DeleteFunc(k.issued, func(key auction.Key, _ uint64) bool { return key.Slot < oldest })
	maps.DeleteFunc(k.votedFor, func(_ roundName, slot auction.Slot) bool { return slot < oldest })
	isPast := func(l *lane) bool { return l.key.Slot < oldest }
	k.drop(isPast)
	for builder := range k.lanes {
		k.unlist(builder, isPast)
	}
	k.rounds = slices.DeleteFunc(k.rounds, func(r *round) bool {
		if r.Key.Slot < oldest {
			k.end(r, false)
		}
		return r.Key.Slot < oldest
	})
	k.inFlight = slices.DeleteFunc(k.inFlight, func(f flight) bool { return f.bid.Key.Slot < oldest })
}

// drop ends some of the lanes that are attended.
func (k *Keeper) drop(over func(*lane) bool) {
	k.attended = slices.DeleteFunc(k.attended, func(l *lane) bool {
		if !over(l) {
			return false
		}
		k.settle(l, l.latest.Sequence)
		for _, r := range l.refusals {
			k.Refuse(r.Request, r.why)
		}
		k.unlist(l.latest.Rank.Builder, func(other *lane) bool { return other == l })
		return true
	})
}

func (k *Keeper) unlist(builder auction.PublicKey, over func(*lane) bool) {
	if k.lanes[builder] = slices.DeleteFunc(k.lanes[builder], over); len(k.lanes[builder]) == 0 {
		delete(k.lanes, builder)
	}
}

// Tasks counts the replacements, refusals and rounds in hand. A roster's node is dropped once it has none, and would take their answers with it.
func (k *Keeper) Tasks() int {
	tasks := len(k.unanswered) + len(k.rounds)
	for _, l := range k.attended {
		tasks += len(l.refusals)
	}
	return tasks
}
