package ledger

import (
	"context"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/records/quorum"
)

const (
	queryCall   = rpc.Procedure[request, reply]("ledger.query")
	callTimeout = 3 * time.Second
	// patience is how long a query waits for the last voters once it has enough without them.
	patience  = 800 * time.Millisecond
	maxAsking = 32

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
)

// request carries a digest of the rows that the asker has, so that a voter with
// the same ones need not send them.
type request struct {
	Query Query
	Have  auction.Hash
	// Serial is that of the roster that the asker takes for the newest.
	Serial uint64
}

type reply struct {
	Same    bool
	Rows    []Row
	Holding holding
}

type answer struct {
	voter roster.RelayID
	reply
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
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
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

// gather waits for every voter, since any may have a row that the others lack, but not for long once it has heard enough.
func (l *Ledger) gather(ctx context.Context, q Query) ([]Row, error) {
	return l.gatherAfter(ctx, q, nil)
}

// gatherAfter takes what the voters said in the round before, if there was one.
func (l *Ledger) gatherAfter(ctx context.Context, q Query, earlier map[roster.RelayID]holding) ([]Row, error) {
	rows, heard, err := l.ask(ctx, q, l.charge)
	if err != nil {
		return nil, err
	}
	rows = merge(q, rows)
	if err := heard.checkExpiry(q, rows); err != nil {
		return nil, err
	} else if heard.mayHaveRaced(q, earlier) {
		return l.gatherAfter(ctx, q, heard.heard)
	}
	return rows, nil
}

// ask returns every copy of a row that enough voters give, and what they said of themselves.
func (l *Ledger) ask(ctx context.Context, q Query, charge func(bytes int)) ([]Row, *coverage, error) {
	view, err := l.delivered.InForce()
	if err != nil {
		return nil, nil, errIncomplete
	}
	own, ownErr := l.reply(ctx, q, view.Serial)
	if errors.Is(ownErr, errTooBroad) {
		return nil, nil, errTooBroad
	}
	heard := newCoverage(view, q)
	asked := request{Query: q, Have: digestOf(own.Rows), Serial: view.Serial}
	answers, err := quorum.Call(ctx, heard.voters(), heard.enough, patience, func(voter roster.RelayID) (answer, error) {
		theirs, err := own, ownErr
		if voter != l.config.Self {
			theirs, err = queryCall.Call(ctx, l.config.Peers, voter, asked)
			charge(len(theirs.Rows) * rowSize)
		}
		if heard.note(voter, theirs.Holding); theirs.Same {
			theirs.Rows = own.Rows
		}
		return answer{voter, theirs}, err
	})
	if err != nil {
		return nil, nil, errIncomplete
	}
	// Only the voters whose rows came in time can vouch for them.
	var rows []Row
	counted := newCoverage(view, q)
	for _, a := range answers {
		rows = append(rows, a.Rows...)
		counted.note(a.voter, a.Holding)
	}
	return rows, counted, nil
}

func (l *Ledger) handleQuery(ctx context.Context, _ roster.RelayID, r request) (reply, error) {
	if err := r.Query.check(); err != nil {
		return reply{}, err
	}
	own, err := l.reply(ctx, r.Query, r.Serial)
	if digestOf(own.Rows) == r.Have {
		own.Same, own.Rows = true, nil
	}
	return own, err
}

func (l *Ledger) reply(ctx context.Context, q Query, serial uint64) (own reply, err error) {
	err = l.delivered.Under(serial, func() (err error) {
		own.Holding = l.holdingFor(q)
		if own.Rows, err = l.answer(ctx, q); err == nil {
			own.Holding.Expiry, err = l.expiryFor(q)
		}
		return err
	})
	return own, err
}

// answer runs a query on this relay's own rows. One runs at a time, so that
// queries can never take more than one core.
func (l *Ledger) answer(ctx context.Context, q Query) (rows []Row, err error) {
	select {
	case l.answering <- struct{}{}:
		defer func() { <-l.answering }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if q.Kind == Received {
		if err := l.indexFor(ctx, q); err != nil {
			return nil, err
		}
		return l.table.find(q)
	}
	err = l.delivered.Vouch(func() (err error) {
		rows, err = l.table.find(q)
		return err
	})
	return rows, err
}

func digestOf(rows []Row) auction.Hash { return sha256.Sum256(codec.Marshal(&rows)) }
