package ledger

import (
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/records/quorum"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

const (
	queryCall   = rpc.Procedure[request, reply]("ledger.query")
	callTimeout = 3 * time.Second
	// patience is how long a query waits for the last voters once it has enough without them.
	patience  = 800 * time.Millisecond
	maxAsking = 32
	// borrowPatience is how long a follower waits for a voter of its own region.
	borrowPatience = 100 * time.Millisecond

	// A query is charged for the bytes that it draws from peers, and a fee, which
	// holds a relay to 10 queries a second.
	budgetPerSecond = 2 << 20
	budgetBurst     = 16 << 20
	queryFee        = budgetPerSecond / 10
	rowSize         = 300
)

var (
	errBusy       = auction.Refuse(auction.Overloaded, "too many data queries: try again in a second")
	errIncomplete = auction.Refuse(auction.Unavailable, "too few regions answered for the answer to be complete")
	errUnsettled  = errors.New("this voter may yet store bids for that slot")
)

// request carries a digest of the rows that the asker has, so that a voter with
// the same ones need not send them.
type request struct {
	Query Query
	Have  auction.Hash
	// Serial is that of the roster that the asker takes for the newest.
	Serial uint64
	// Final is set if the rows are to be written down. Only a voter that has settled their slots answers.
	Final bool
}

type reply struct {
	Same    bool
	Rows    []Row
	Holding holding
}

// Find answers a query from the whole network, or refuses: it gives no partial answer.
func (l *Ledger) Find(ctx context.Context, q Query) ([]Row, error) {
	if err := q.check(); err != nil {
		return nil, err
	}
	if !l.admit(q) {
		l.refused.Add(1)
		return nil, errBusy
	}
	defer func() { <-l.asking }()
	l.config.AwaitLull(ctx)
	return l.gather(ctx, q)
}

// admit lets an answer that has begun go on in debt.
func (l *Ledger) admit(q Query) bool {
	if q.After == nil && !l.budget.Allow() {
		return false
	}
	select {
	case l.asking <- struct{}{}:
		l.charge(queryFee)
		return true
	default:
		return false
	}
}

// charge may leave the budget in debt, which later queries wait out.
func (l *Ledger) charge(bytes int) { l.budget.ReserveN(time.Now(), min(bytes, budgetBurst)) }

func (l *Ledger) gather(ctx context.Context, q Query) ([]Row, error) {
	found, heard, err := l.ask(ctx, request{Query: q}, l.charge)
	if err == nil {
		err = heard.check(q, found.rows)
	}
	if err != nil {
		return nil, err
	}
	return found.rows, nil
}

// listing is the rows that some voters gave, merged, and the bytes that they drew from peers.
type listing struct {
	rows  []Row
	drawn int
}

// poll collects the voters' replies to a query.
type poll struct {
	view  replicated.View
	query Query

	mu      sync.Mutex
	replies map[roster.RelayID]reply
}

func (p *poll) tally(in func(roster.RelayID) bool) (found listing, heard *coverage) {
	p.mu.Lock()
	defer p.mu.Unlock()
	heard = &coverage{view: p.view, heard: map[roster.RelayID]holding{}}
	var shared []Row
	for voter, r := range p.replies {
		if !in(voter) {
			continue
		} else if heard.heard[voter] = r.Holding; r.Same {
			shared = r.Rows
		} else {
			found.rows = append(found.rows, r.Rows...)
		}
	}
	found.drawn = len(found.rows) * rowSize
	horizon := heard.marks().Horizon // voters delete expired rows at different moments
	found.rows = merge(p.query, slices.DeleteFunc(append(found.rows, shared...), func(row Row) bool { return row.Key.Slot < horizon }))
	return found, heard
}

// enough is true of voters that have yet to answer if they might make it so.
func (p *poll) enough(voters []roster.RelayID, in func(roster.RelayID) bool) bool {
	p.mu.Lock()
	awaited := slices.ContainsFunc(voters, func(id roster.RelayID) bool { _, heard := p.replies[id]; return in(id) && !heard })
	p.mu.Unlock()
	if awaited {
		return (&coverage{view: p.view}).rosterOf(p.query.concerns().End - 1).IsQuorum(in)
	}
	found, heard := p.tally(in)
	return !errors.Is(heard.check(p.query, found.rows), errIncomplete)
}

// ask waits for every voter, since any may have a row that the others lack, but not for long once it has heard enough.
// The caller must check what the answers prove.
func (l *Ledger) ask(ctx context.Context, asked request, charge func(bytes int)) (listing, *coverage, error) {
	view, err := l.delivered.InForce()
	if err != nil {
		return listing{}, nil, errIncomplete
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	asked.Serial = view.Serial
	own, ownErr := l.reply(ctx, asked)
	if errors.Is(ownErr, errTooBroad) {
		return listing{}, nil, errTooBroad
	} else if asked.Query.Kind == Received && !view.Roster.Votes(l.config.Self) && (view.Previous == nil || !view.Previous.Votes(l.config.Self)) {
		own.Rows = l.borrowRows(ctx, view.Roster, asked)
		charge(len(own.Rows) * rowSize)
	}
	asked.Have = digestOf(own.Rows)
	p := &poll{view: view, query: asked.Query, replies: map[roster.RelayID]reply{}}
	voters := (&coverage{view: view}).voters(asked.Query.concerns())
	enough := func(in func(roster.RelayID) bool) bool { return p.enough(voters, in) }
	_, _ = quorum.Call(ctx, voters, enough, patience, func(voter roster.RelayID) (struct{}, error) { // the replies say why it failed
		theirs, err := reply{Same: true, Holding: own.Holding}, ownErr
		if voter != l.config.Self {
			theirs, err = queryCall.Call(ctx, l.config.Peers, voter, asked)
			charge(len(theirs.Rows) * rowSize)
		}
		if theirs.Same {
			theirs.Rows = own.Rows
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		if err == nil {
			p.replies[voter] = theirs
		}
		return struct{}{}, err
	})
	found, heard := p.tally(func(roster.RelayID) bool { return true })
	if l.config.Gone != nil && len(heard.heard) < len(voters) {
		heard.gone = l.config.Gone()
	}
	return found, heard, nil
}

// borrowRows asks one voter nearby first. A follower has no book, and every voter would otherwise send it the same rows.
func (l *Ledger) borrowRows(ctx context.Context, members *roster.Roster, asked request) []Row {
	self, listed := members.Member(l.config.Self)
	if !listed {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, borrowPatience)
	defer cancel()
	nearby := members.Voters(self.Region)
	theirs, _ := queryCall.Call(ctx, l.config.Peers, nearby[rand.IntN(len(nearby))], asked) // or else they do
	return theirs.Rows
}

func (l *Ledger) handleQuery(ctx context.Context, _ roster.RelayID, r request) (reply, error) {
	usual := r.Query
	if usual.Kind == Received && usual.Limit == closeRows {
		usual.Limit = Received.MaxRows()
	}
	if err := usual.check(); err != nil {
		return reply{}, err
	}
	own, err := l.reply(ctx, r)
	if digestOf(own.Rows) == r.Have {
		own.Same, own.Rows = true, nil
	}
	return own, err
}

// reply runs a query on this relay's own rows. One runs at a time, so that queries can never take more than one core.
func (l *Ledger) reply(ctx context.Context, r request) (own reply, err error) {
	if r.Final && !l.IsSettled(r.Query.Newest) {
		return own, errUnsettled
	}
	select {
	case l.answering <- struct{}{}:
		defer func() { <-l.answering }()
	case <-ctx.Done():
		return own, ctx.Err()
	}
	err = l.delivered.Under(r.Serial, func() (err error) {
		if r.Query.Kind == Received {
			own.Rows, own.Holding, err = l.received(r.Query)
			return err
		}
		return l.delivered.Vouch(func() (err error) {
			own.Rows, err = l.table.find(r.Query)
			return err
		})
	})
	return own, err
}

func digestOf(rows []Row) auction.Hash { return sha256.Sum256(codec.Marshal(&rows)) }
