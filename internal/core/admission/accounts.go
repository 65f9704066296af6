package admission

import (
	"cmp"
	"maps"
	"time"

	"github.com/google/btree"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

const (
	// poolOffers bounds the bids that one class of senders has in hand. A sender may have
	// one part in poolShare of what is free, so that there is always room for a newcomer.
	poolOffers, poolShare = 50_000, 8
	// turnCost is the least that checking a bid costs, and a class may spend one part in coreShare of a core on its turns.
	turnCost, coreShare = time.Millisecond, 4
	// doubt is how long a sender has no credit after a bid that came to nothing, unless a valid one earns it back.
	doubt = time.Minute
	// memory is how long an idle sender is remembered.
	memory = time.Hour

	// StrangersBytesPerSecond is what all unlisted builders together may add to the network's
	// disks, which is 121 GB a day. They may be strangersAhead ahead of it, and one address half of each.
	StrangersBytesPerSecond = 1_400_000
	strangersAhead          = 12 * time.Second
	// listingBytes is the most that a stored bid takes to list one of its pieces, new or not.
	listingBytes = 8
)

// class sorts senders by what they had to give for their name. Each has a pool of its own, which no other can touch.
type class uint8

const (
	// A member is a listed builder that has logged in, or an address that has made a valid bid in a listed builder's name.
	member class = iota
	// A claimant is any other address that bids in such a name.
	claimant
	// A stranger is an address that bids in any other name.
	stranger
	classes
)

type accountName struct {
	class   class
	address string
	builder auction.PublicKey
	// suspects is set for an address's second account.
	suspects bool
}

// account is what one sender has used.
type account struct {
	accountName
	network uint64
	// credit is a member's own. Keys and addresses are free, so each other class has one between them.
	credit *credit
	// Of its offers one may be uploading, and some staged while their slow checks run.
	offers, staged int
	uploading      bool
	failures       int
	// used is the time for which its uploads have run, which sets its place in line.
	used meter
	// disk is shared by the accounts of one address.
	disk  *meter
	place *place
}

// busy reports whether a sender's next upload must wait. A loan asks no scheduler, so the relay too bounds what is unproven.
func (s *account) busy() bool { return s.uploading || s.staged >= maxUnproven }

// credit says whether a sender's word for a bid's value is taken. Every upload spends it, and a valid one earns it back.
type credit struct{ from time.Duration }

func (c *credit) good(now time.Duration) bool { return now >= c.from }

// meter is a debt that is paid off as time passes.
type meter struct{ paidAt time.Duration }

func (m *meter) charge(now, cost time.Duration) { m.paidAt = max(m.paidAt, now) + cost }

func (m *meter) owed(now time.Duration) time.Duration { return max(m.paidAt-now, 0) }

func diskTime(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / StrangersBytesPerSecond
}

// pool is what one class of senders shares.
type pool struct {
	credit credit
	offers int
	// turns is the senders whose bids wait to be checked, in the order of start-time fair queueing.
	turns *btree.BTreeG[*place]
	// alone has those that no other from their network has joined. They get every other
	// turn, or a flood that has a new address for each bid would fill the line ahead of them.
	alone      *btree.BTreeG[*place]
	aloneIsDue bool
	crowds     map[uint64]crowd
	places     uint64
	work       meter
}

// crowd is the senders of one network that are in line.
type crowd struct {
	size  int
	first *place
}

type place struct {
	from   time.Duration
	serial uint64
	sender *account
}

func newPool() pool {
	sooner := func(a, b *place) bool {
		return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.serial, b.serial)) < 0
	}
	return pool{turns: btree.NewG(treeDegree, sooner), alone: btree.NewG(treeDegree, sooner), crowds: map[uint64]crowd{}}
}

// line puts a sender in line for a turn, or takes it out.
func (p *pool) line(sender *account, now time.Duration, waits bool) {
	if waits == (sender.place != nil) {
		return
	}
	c := p.crowds[sender.network]
	if waits {
		p.places++
		sender.place = &place{max(sender.used.paidAt, now), p.places, sender}
		p.turns.ReplaceOrInsert(sender.place)
		if c.size++; c.size == 1 {
			c.first = sender.place
			p.alone.ReplaceOrInsert(c.first)
		} else {
			p.alone.Delete(c.first)
		}
	} else {
		p.turns.Delete(sender.place)
		p.alone.Delete(sender.place)
		sender.place = nil
		c.size--
	}
	if p.crowds[sender.network] = c; c.size == 0 {
		delete(p.crowds, sender.network)
	}
}

// next returns the sender whose turn it is.
func (p *pool) next() *account {
	line := p.turns
	if p.aloneIsDue = !p.aloneIsDue; p.aloneIsDue && p.alone.Len() > 0 {
		line = p.alone
	}
	first, _ := line.Min()
	return first.sender
}

func (a *Admission) accountOf(offer *Offer) *account {
	name := accountName{class: stranger, address: offer.Sender}
	switch {
	case offer.Listed && offer.Authenticated:
		name = accountName{class: member, builder: offer.Rank.Builder}
	case offer.Listed && a.accounts[provenName(offer)] != nil:
		name = provenName(offer)
	case offer.Listed:
		name.class = claimant
	}
	name.suspects = name.class != member && a.isSuspect(name.class, offer)
	return a.open(name, offer.Network)
}

// provenName has the address too, since anyone can replay a signed trace.
func provenName(offer *Offer) accountName {
	return accountName{class: member, address: offer.Sender, builder: offer.Rank.Builder}
}

func (a *Admission) open(name accountName, network uint64) *account {
	sender := a.accounts[name]
	if sender == nil {
		sender = &account{accountName: name, network: network, credit: &a.pools[name.class].credit, used: meter{a.Now}, disk: &meter{}}
		if other := a.accounts[name.other()]; other != nil {
			sender.disk, sender.used, sender.failures = other.disk, other.used, other.failures
		}
		if name.class == member {
			sender.credit = &credit{}
		}
		a.accounts[name] = sender
	}
	return sender
}

func (a *Admission) hasRoom(sender *account) bool {
	return sender.offers*poolShare < poolOffers-a.pools[sender.class].offers
}

// count notes that a sender has more offers in hand, or fewer.
func (a *Admission) count(sender *account, change int) {
	sender.offers += change
	a.pools[sender.class].offers += change
	host.Assert(sender.offers >= 0, "an offer leaves only once")
	if a.idle(sender) {
		delete(a.accounts, sender.accountName)
	}
}

// idle reports whether a sender can be forgotten. Only a member has anything to gain from being remembered.
func (a *Admission) idle(sender *account) bool {
	until := max(sender.used.paidAt, sender.disk.paidAt)
	if sender.class == member {
		until += memory
	}
	return sender.offers == 0 && a.Now >= until
}

func (a *Admission) forgetAccounts() {
	maps.DeleteFunc(a.accounts, func(_ accountName, sender *account) bool { return a.idle(sender) })
	a.forgetSuspects()
}

// diskIsSpent reports whether a sender may have nothing more stored for now.
func (a *Admission) diskIsSpent(sender *account) bool {
	return sender.class == stranger && (a.spent(*sender.disk) || a.spent(a.strangersDisk))
}

func (a *Admission) spent(disk meter) bool { return disk.owed(a.Now) > strangersAhead }
