// Package leases shares out the leaves of the builder's one-time key, so that none signs two messages.
//
// Each slot has leaves of its own, which sign only that slot's bids and envelopes. The slot's voters lease each leaf to one
// request, and the process that made it spends the leaf once. Nothing is kept on disk, so no backup can rewind anything.
// A voter that starts has forgotten its grants, and so vouches only for slots that nobody could yet have leased.
// journal/leases.md has the argument, and what it assumes.
package leases

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// AskLife is how long the answers to one request count.
const AskLife = 800 * time.Millisecond

// Name is drawn at random for each request. A relay's id will not do, since its clone has the same.
type Name [16]byte

// Reading is what a relay knows of the time.
type Reading struct {
	// Mono keeps counting through pauses, and Clock is network time since genesis.
	Mono, Clock time.Duration
	// Chain is the latest slot that the relay's beacon nodes have on sale, or zero if none has said.
	Chain auction.Slot
}

// Reign is a roster and its first slot. A network that goes back to its backups may agree on one roster twice.
type Reign struct {
	Roster roster.Fingerprint
	From   auction.Slot
}

// Term is the roster that a relay takes to serve a slot. It is zero if the relay is not in that.
type Term struct {
	Reign
	Members *roster.Roster
	// Open is set unless the relay has promised the slot to a later roster, or may have forgotten doing so.
	Open bool
}

// Ask goes to every voter of a roster. With no leaves, it only finds out how they stand.
type Ask struct {
	Name   Name
	Roster roster.Fingerprint
	Slot   auction.Slot
	Leaves []Leaf
}

// Grant is a voter's answer.
type Grant struct {
	// Reach is the last slot that the voter thinks anyone could have leased, or zero if it cannot tell.
	Reach auction.Slot
	// Willing is set if it leases the slot's leaves, and Sure if it also remembers all that it has leased of them.
	Willing, Sure bool
	// Yours are the leaves that it holds for this request, and Taken those that it holds for any.
	Yours []Leaf
	Taken Leaves
}

// Config is what a Keeper is told when its relay starts.
type Config struct {
	Self         roster.RelayID
	SlotDuration time.Duration
	Retimings    auction.Retimings
	TermOf       func(auction.Slot) Term
	// Draw must never repeat itself, in any process.
	Draw func() Name
}

// Keeper is one process's part, both as a voter and as a signer. It is not safe for concurrent use.
type Keeper struct {
	Config
	voter
	holder
	// rounds are the requests whose answers still count.
	rounds map[Name]*round
}

type round struct {
	Ask
	reign   Reign
	members *roster.Roster
	at      time.Duration
	grants  map[roster.RelayID]Grant
	won     map[Leaf]bool
}

// Request is an effect: it asks for Ask to be sent to some voters, which may include this relay. Granted takes their answers.
type Request struct {
	Ask Ask
	To  []roster.RelayID
}

// New returns the keeper of a process that has just started.
func New(config Config) *Keeper {
	return &Keeper{
		Config: config, rounds: map[Name]*round{},
		voter:  voter{floors: map[Reign]auction.Slot{}, books: map[auction.Slot]map[Leaf]Name{}},
		holder: holder{purses: map[auction.Slot]*purse{}},
	}
}

// Tick returns the requests that are due. Call it every few tens of milliseconds, and after Granted and Take.
func (k *Keeper) Tick(now Reading) []Request {
	for name, r := range k.rounds {
		if now.Mono-r.at >= AskLife {
			delete(k.rounds, name)
		}
	}
	return append(k.seekFloors(now), k.refill(now)...)
}

// Granted takes a voter's answer to the request of that name.
func (k *Keeper) Granted(now Reading, from roster.RelayID, name Name, g Grant) {
	r := k.rounds[name]
	if r == nil || now.Mono-r.at >= AskLife {
		return
	}
	r.grants[from] = g
	k.learnFloor(now, r)
	k.collect(r)
}

func (k *Keeper) begin(now Reading, term Term, slot auction.Slot, choose func(Name) []Leaf) (*round, Request) {
	name := k.Draw()
	r := &round{
		Ask:   Ask{Name: name, Roster: term.Roster, Slot: slot, Leaves: choose(name)},
		reign: term.Reign, members: term.Members, at: now.Mono, grants: map[roster.RelayID]Grant{}, won: map[Leaf]bool{},
	}
	k.rounds[name] = r
	return r, Request{Ask: r.Ask, To: term.Members.AllVoters()}
}

// onSaleAt returns the slot that a clock has on sale.
func (k *Keeper) onSaleAt(clock time.Duration) auction.Slot {
	return k.Retimings.After(k.SlotDuration).SlotAt(clock) + 1
}

// limit is the last slot that may be leased. Neither a clock nor a beacon node can bring a slot forward alone.
func (k *Keeper) limit(now Reading) auction.Slot { return min(k.onSaleAt(now.Clock), now.Chain) }

func (k *Keeper) votesIn(term Term) bool { return term.Members != nil && term.Members.Votes(k.Self) }
