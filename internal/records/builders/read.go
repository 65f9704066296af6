package builders

import (
	"context"
	"errors"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/records/quorum"
)

// A command withdraws the decisions that came before it, and must spare those that are taken at the same time.
// Gossip cannot tell them apart, so a command reads a quorum. Bids and headers never do.

const commandPatience = 3 * time.Second

// readAll fetches a peer's whole list in one round trip.
const readAll rpc.Procedure[question, contents] = "builders.read"

type question struct {
	// Digest is the asker's, so that a peer with the same list need not send it.
	Digest uint64
	// Serial is that of the roster whose quorum the asker is counting.
	Serial uint64
}

type contents struct{ Records [][]byte }

func (l *List) answer(_ context.Context, _ roster.RelayID, q question) (reply contents, err error) {
	if err = l.table.Under(q.Serial, l.table.Counts); err == nil && q.Digest != l.digest() {
		reply.Records = l.records()
	}
	return reply, err
}

// readQuorum takes in a quorum's lists. It returns them joined with this relay's as that was at the start, even if it fails.
func (l *List) readQuorum(ctx context.Context, patience time.Duration) (*trust.Book, error) {
	own, seen := l.records(), new(trust.Book)
	mergeInto(seen, own)
	theirs, err := l.askQuorum(ctx, digestOf(own), patience)
	mergeInto(seen, theirs)
	return seen, err
}

// askQuorum takes in and returns those of a quorum's lists that have another digest. If none has, a list's length costs nothing.
func (l *List) askQuorum(ctx context.Context, digest uint64, patience time.Duration) (records [][]byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	view, err := l.table.InForce()
	if err != nil {
		return nil, err
	}
	members, counts := view.Roster, l.table.Under(view.Serial, l.table.Counts)
	replies, err := quorum.Call(ctx, members.AllVoters(), members.IsQuorum, 0, func(voter roster.RelayID) (contents, error) {
		if voter == l.config.Self {
			return contents{}, counts
		}
		return readAll.Call(ctx, l.config.Peers, voter, question{Digest: digest, Serial: view.Serial})
	})
	if err != nil {
		return nil, errors.Join(errors.New("no quorum answered"), err)
	}
	for _, reply := range replies {
		records = append(records, reply.Records...)
	}
	for _, record := range records {
		l.Heed(record)
	}
	return records, nil
}

func mergeInto(book *trust.Book, records [][]byte) {
	for _, record := range records {
		if entry, _, ok := decode(record); ok {
			book.Merge(entry)
		}
	}
}
