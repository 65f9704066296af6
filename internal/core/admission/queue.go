package admission

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/google/btree"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
)

// Offer is a bid of which only the signed trace has been read, and none of it checked.
type Offer struct {
	Request host.RequestID
	Key     auction.Key
	Rank    auction.Rank
	// ParentRoot, unless zero, is the beacon block that the builder says it built on.
	ParentRoot auction.Hash
	// Sender is the address that the offer came from, and Network the block of addresses that it is in.
	Sender  string
	Network uint64
	// Listed is set if the bid is in the name of a builder that the co-op knows, and
	// Authenticated if the sender has proved that it is the builder whom the bid names.
	Listed, Authenticated bool
	// Sequence is zero for a firm bid.
	Sequence uint64
	// Standby is set if the builder has sent it to a relay that is better placed.
	Standby bool
	// Refusal is set if the relay has ruled the bid out already.
	Refusal *auction.Refusal
}

// waiting is an offer that has yet to be refused or replicated.
type waiting struct {
	Offer
	account *account
	// queue is nil until the offer's auction is open.
	queue             *queue
	arrived, deadline time.Duration
	// uploadingSince is when it was asked for, and upload is set once it has been found valid.
	uploadingSince time.Duration
	upload         *replication.Upload
	// aside is set while its slowness alone makes its key a suspect.
	aside bool
	// standsBy is set until that relay should have been heard to launch it.
	standsBy bool
	// launched is set while the scheduler counts its bytes, which go to these holders.
	launched bool
	holders  placement.Placement
	// pace came with its grant.
	pace   message.Pace
	intake intake
	// staged is the bid, if they were sent it before its checks had ended. It may be pledged.
	staged *auction.Bid
	// unproven is set while it counts among its sender's staged bids.
	unproven bool
}

// offers is an ordered set, so that no backlog makes a step slow.
type offers = btree.BTreeG[*waiting]

const treeDegree = 16

func newOffers(order func(a, b *waiting) int) *offers {
	return btree.NewG(treeDegree, func(a, b *waiting) bool { return order(a, b) < 0 })
}

// rankOrder has each auction's offers together, lowest first. Of equal ones, the first to come is the better.
func rankOrder(a, b *waiting) int {
	if a.Key != b.Key {
		return a.Key.Compare(b.Key)
	}
	return cmp.Or(a.Rank.Compare(&b.Rank), cmp.Compare(b.Request, a.Request))
}

func deadlineOrder(a, b *waiting) int {
	return cmp.Or(cmp.Compare(a.deadline, b.deadline), cmp.Compare(a.Request, b.Request))
}

// queue is the bids waiting for one auction, and this relay's dealings with the scheduler about them.
type queue struct {
	key     auction.Key
	waiting int
	// valid are those that have been checked. The rest are in their senders' lanes,
	// and heads has the best of each lane whose sender could upload it now.
	valid *offers
	lanes map[*account]*lane
	heads [classes]*offers
	// replaceable has those that are not firm, checked or not. They are never in valid or heads.
	replaceable bench
	// A firm offer has wanted a grant since firmSince. urgent says whether the last contender was.
	firmSince time.Duration
	urgent    bool
	stream    stream

	// wanted is the offer that the scheduler was last told of.
	wanted   *waiting
	wantedAt time.Duration
	// unansweredSince is when the scheduler was first asked and has not answered since.
	unansweredSince, nextUnasked time.Duration
}

// lane is one sender's unchecked offers for one auction, lowest first.
type lane struct {
	offers []*waiting
	// head is its entry in heads, if it has one.
	head *waiting
}

func (l *lane) bestFirm() *waiting {
	for _, w := range slices.Backward(l.offers) {
		if w.Sequence == 0 && !w.standsBy {
			return w
		}
	}
	return nil
}

// queueFor returns the queue of an auction, or nil if that is not open.
func (a *Admission) queueFor(key auction.Key) *queue {
	for _, q := range slices.Backward(a.queues) {
		if q.key == key {
			return q
		}
	}
	if !a.config.Window.Find(key).IsOpen() {
		return nil
	}
	q := &queue{key: key, valid: newOffers(rankOrder), lanes: map[*account]*lane{}, wantedAt: freshness.Never, unansweredSince: host.Forever, firmSince: host.Forever}
	for class := range q.heads {
		q.heads[class] = newOffers(rankOrder)
	}
	a.queues = append(a.queues, q)
	return q
}

// earlyKey is where offers wait for their auction to open. The root is hashed, so that no builder can make it an auction's key.
func earlyKey(key auction.Key, root auction.Hash) auction.Key {
	if key = key.Bare(); root != (auction.Hash{}) {
		key.Attributes = sha256.Sum256(root[:])
	}
	return key
}

// add has an offer wait in a queue or, with nil, for its auction to open.
func (a *Admission) add(q *queue, w *waiting) {
	w.queue, w.deadline = q, w.arrived+waitLimit
	if w.Sequence != 0 && a.Now < w.arrived+benchLimit {
		w.deadline = w.arrived + benchLimit
	}
	if q == nil {
		w.Key, w.deadline = earlyKey(w.Key, w.ParentRoot), w.arrived+earlyLimit
	}
	a.byRank.ReplaceOrInsert(w)
	a.byDeadline.ReplaceOrInsert(w)
	a.WakeAt(w.deadline)
	if q == nil {
		return
	}
	if w.Sequence != 0 {
		q.replaceable.add(w)
	}
	if q.waiting++; w.upload != nil {
		if w.Sequence == 0 {
			q.valid.ReplaceOrInsert(w)
		}
		return
	}
	if q.lanes[w.account] == nil {
		q.lanes[w.account] = &lane{}
	}
	l := q.lanes[w.account]
	at, _ := slices.BinarySearchFunc(l.offers, w, rankOrder)
	l.offers = slices.Insert(l.offers, at, w)
	a.file(w.account)
}

// remove undoes add.
func (a *Admission) remove(w *waiting) {
	_, found := a.byRank.Delete(w)
	host.Assert(found, "only an offer that waits is taken from its queue")
	a.byDeadline.Delete(w)
	q := w.queue
	if q == nil {
		return
	}
	if w.Sequence != 0 {
		q.replaceable.remove(w)
	}
	if q.waiting--; w.upload != nil {
		q.valid.Delete(w)
		return
	}
	l := q.lanes[w.account]
	if at, _ := slices.BinarySearchFunc(l.offers, w, rankOrder); at == 0 {
		l.offers[0], l.offers = nil, l.offers[1:] // the usual way to go, so it moves no others
	} else {
		l.offers = slices.Delete(l.offers, at, at+1)
	}
	a.file(w.account)
}

// file puts a sender where it will next be served from, after any change to it or to its lanes.
func (a *Admission) file(sender *account) {
	unchecked := false
	for _, q := range a.queues {
		l := q.lanes[sender]
		if l == nil {
			continue
		}
		var head *waiting
		if len(l.offers) == 0 {
			delete(q.lanes, sender)
		} else if unchecked = true; !sender.busy() && (sender.class != member || sender.credit.good(a.Now)) {
			head = l.bestFirm()
		}
		if heads := q.heads[sender.class]; head != l.head {
			if l.head != nil {
				heads.Delete(l.head)
			}
			if l.head = head; head != nil {
				heads.ReplaceOrInsert(head)
			}
		}
	}
	a.pools[sender.class].line(sender, a.Now, unchecked && !sender.busy() && (sender.class != member || !sender.credit.good(a.Now)))
}

// lowestOf returns the offer that comes first under a key, or nil.
func (a *Admission) lowestOf(key auction.Key) (lowest *waiting) {
	a.byRank.AscendGreaterOrEqual(&waiting{Offer: Offer{Key: key, Rank: auction.LowestRank, Request: ^host.RequestID(0)}}, func(w *waiting) bool {
		if w.Key == key {
			lowest = w
		}
		return false
	})
	return lowest
}

// takeBelow removes and returns the offers under a key that a rank beats, or with nil all of them.
func (a *Admission) takeBelow(key auction.Key, rank *auction.Rank) (taken []*waiting) {
	for w := a.lowestOf(key); w != nil && (rank == nil || rank.Beats(&w.Rank)); w = a.lowestOf(key) {
		a.remove(w)
		taken = append(taken, w)
	}
	return taken
}
