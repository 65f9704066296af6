package ledger

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	methodQuery = "ledger/1/query"
	// patience is how long a query waits for the last voters once it has enough without them.
	patience  = 800 * time.Millisecond
	maxAsking = 32

	// A query is charged for the bytes that it draws from peers, and a fee, which
	// holds a relay to 10 queries a second.
	budgetPerSecond = 2 << 20
	budgetBurst     = 16 << 20
	queryFee        = budgetPerSecond / 10
)

var (
	errBusy       = auction.Refuse(auction.Overloaded, "too many data queries: try again in a second")
	errIncomplete = auction.Refuse(auction.Unavailable, "too few regions answered for the answer to be complete")
)

// request carries a digest of the rows that the asker has, so that a voter with
// the same ones need not send them.
type request struct {
	_     struct{} `cbor:",toarray"`
	Query Query
	Have  auction.Hash
}

// Find answers a query from the whole network, or refuses: it gives no partial answer.
func (l *Ledger) Find(ctx context.Context, q Query) ([]Row, error) {
	if err := q.check(); err != nil {
		return nil, err
	}
	if !l.admit() {
		l.refused.Add(1)
		return nil, errBusy
	}
	defer func() { <-l.asking }()
	l.config.AwaitLull(ctx)
	if q.Kind == Received {
		q.Newest = min(q.Newest, l.config.Closed())
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return l.gather(ctx, q)
}

func (l *Ledger) admit() bool {
	if !l.budget.Allow() {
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

type answer struct {
	from roster.RelayID
	rows []Row
	err  error
}

func (l *Ledger) gather(ctx context.Context, q Query) ([]Row, error) {
	own, ownErr := l.answer(ctx, q)
	if errors.Is(ownErr, errTooBroad) {
		return nil, errTooBroad
	}
	members := l.members.Load()
	voters := members.AllVoters()
	answers := make(chan answer, len(voters))
	for _, id := range voters {
		if id == l.config.Self {
			answers <- answer{id, own, ownErr}
			continue
		}
		go func() {
			rows, size, err := l.ask(ctx, id, q, own)
			l.charge(size)
			answers <- answer{id, rows, err}
		}()
	}
	rows, heard := collect(members, answers)
	if !complete(members, heard) {
		return nil, errIncomplete
	}
	return merge(q, rows), nil
}

// collect waits for every voter, since any may have a row that the others lack,
// but not for long if those heard are enough.
func collect(members *roster.Roster, answers <-chan answer) (rows []Row, heard map[roster.RelayID]bool) {
	heard = map[roster.RelayID]bool{}
	patient, impatience := true, time.After(patience)
	for left := len(members.AllVoters()); left > 0 && (patient || !complete(members, heard)); {
		select {
		case <-impatience:
			patient = false
		case a := <-answers:
			left--
			if a.err == nil {
				rows, heard[a.from] = append(rows, a.rows...), true
			}
		}
	}
	return rows, heard
}

// complete reports whether the voters heard must include a holder of every
// acknowledged bid. Its holders are a quorum, so any quorum does.
func complete(members *roster.Roster, heard map[roster.RelayID]bool) bool {
	return members.IsQuorum(func(id roster.RelayID) bool { return heard[id] })
}

// ask returns a voter's rows, and how many bytes they took.
func (l *Ledger) ask(ctx context.Context, voter roster.RelayID, q Query, own []Row) (rows []Row, size int, err error) {
	_, digest := encodeRows(own)
	encoded, err := cbor.Marshal(request{Query: q, Have: digest})
	if err != nil {
		return nil, 0, err
	}
	reply, err := l.config.Peers.Call(ctx, voter, methodQuery, encoded)
	if err != nil || len(reply) == 0 {
		return own, 0, err
	}
	rows, err = decodeRows(reply, q)
	return rows, len(reply), err
}

func (l *Ledger) handleQuery(ctx context.Context, _ roster.RelayID, data []byte) ([]byte, error) {
	var r request
	if err := cbor.Unmarshal(data, &r); err != nil {
		return nil, err
	}
	if err := r.Query.check(); err != nil {
		return nil, err
	}
	rows, err := l.answer(ctx, r.Query)
	if encoded, digest := encodeRows(rows); err == nil && digest != r.Have {
		return encoded, nil
	}
	return nil, err
}

// answer runs a query on this relay's own rows. One runs at a time, so that
// queries can never take more than one core.
func (l *Ledger) answer(ctx context.Context, q Query) ([]Row, error) {
	select {
	case l.answering <- struct{}{}:
		defer func() { <-l.answering }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	// The slot may have closed since Run last looked.
	if q.Kind == Received && q.Oldest <= q.Newest {
		if err := l.indexSlot(q.Newest); err != nil {
			return nil, err
		}
	}
	return l.table.find(q)
}

func encodeRows(rows []Row) (encoded []byte, digest auction.Hash) {
	encoded, _ = cbor.Marshal(append([]Row{}, rows...)) // numbers and bytes always encode
	return encoded, sha256.Sum256(encoded)
}

func decodeRows(data []byte, q Query) (rows []Row, err error) {
	if err := cbor.Unmarshal(data, &rows); err != nil {
		return nil, err
	}
	if len(rows) > q.Limit {
		return nil, fmt.Errorf("%d rows for a limit of %d", len(rows), q.Limit)
	}
	return rows, nil
}
