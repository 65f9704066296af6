package builders

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/records/quorum"
)

// No bid can wait for a quorum's list, so a voter reads one each confirmPeriod, and a follower
// reads a voter that has. The list is in memory, so this works whatever the state of a disk.
const (
	confirmPeriod = time.Second
	// lease is how old a list may be for bids to be judged by it.
	lease = 6 * time.Second
	// slowRead is longer than a read takes, even at a follower that must pass over two dead voters.
	slowRead = 800 * time.Millisecond
	// catchUpPatience bounds one such read, and commandPatience one for a command.
	catchUpPatience = time.Second
	commandPatience = 3 * time.Second
)

// readAll fetches a peer's whole list in one round trip.
const readAll rpc.Procedure[question, contents] = "builders.read"

type question struct {
	// Digest is the asker's, so that a peer with the same list need not send it.
	Digest uint64
	// Confirmed asks for a list that a quorum has just confirmed, and not for one voter's part in that.
	Confirmed bool
	// Serial is that of the roster whose quorum the asker is counting.
	Serial uint64
}

type contents struct {
	Records [][]byte
	// Age is how long ago the peer's list was confirmed, if that was asked.
	Age time.Duration
}

func (l *List) answer(_ context.Context, _ roster.RelayID, q question) (reply contents, err error) {
	if !q.Confirmed {
		err = l.table.Under(q.Serial, l.table.Counts)
	} else if reply.Age = l.age(); reply.Age > 2*confirmPeriod {
		err = errStale
	}
	if err == nil && q.Digest != l.digest() {
		reply.Records = l.records()
	}
	return reply, err
}

func (l *List) keepConfirmed(ctx context.Context) {
	for pause := confirmPeriod; wait.For(ctx, pause); {
		if pause = confirmPeriod; l.confirm(ctx) != nil {
			pause = retryDelay + min(l.turn()/4, confirmPeriod)
		}
	}
}

// IsBehind reports whether the list is known to be out of touch. A cut or a pause shows in a read that is overdue, well before that fails.
func (l *List) IsBehind() bool { return l.age() > lease || time.Now().After(*l.dueBy.Load()) }

// Refresh reads a quorum's word now, if the list is behind.
func (l *List) Refresh(ctx context.Context) error {
	if !l.IsBehind() {
		return nil
	}
	select {
	case <-l.refreshing.DoChan("", func() (any, error) { return nil, l.confirm(context.WithoutCancel(ctx)) }):
	case <-ctx.Done():
	}
	if l.IsBehind() { // another read may have ended meanwhile
		return errStale
	}
	return nil
}

func (l *List) confirm(ctx context.Context) error {
	start := time.Now()
	view, err := l.table.InForce()
	if err == nil && view.Roster.Votes(l.config.Self) {
		_, err = l.askQuorum(ctx, l.digest(), catchUpPatience)
	} else if err == nil {
		err = l.readVoter(ctx, view.Roster)
	}
	if l.failing.Store(err != nil); err == nil {
		l.dueBy.Store(new(start.Add(min(time.Since(start), slowRead) + confirmPeriod + slowRead)))
	}
	return err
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
	start := time.Now()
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
	l.takeIn(records)
	l.confirmedAsOf(start)
	return records, nil
}

// readVoter asks in turn the voter that answered last, those of this follower's region, and those of the others.
func (l *List) readVoter(ctx context.Context, members *roster.Roster) error {
	ctx, cancel := context.WithTimeout(ctx, 2*catchUpPatience)
	defer cancel()
	voters := slices.Clone(members.AllVoters())
	rand.Shuffle(len(voters), reflect.Swapper(voters))
	nearby := func(id roster.RelayID) bool { return members.RegionOf(id) == members.RegionOf(l.config.Self) }
	own := slices.DeleteFunc(slices.Clone(voters), func(id roster.RelayID) bool { return !nearby(id) })
	start, asked := time.Now(), question{Digest: l.digest(), Confirmed: true}
	inTurn := slices.Concat(own[:min(len(own), 2)], slices.DeleteFunc(voters, nearby))
	if last := l.answered.Load(); last != nil && members.Votes(*last) {
		inTurn = slices.Concat([]roster.RelayID{*last}, slices.DeleteFunc(inTurn, func(id roster.RelayID) bool { return id == *last }))
	}
	reply, err := hedge.First(ctx, inTurn, catchUpPatience/4, func(ctx context.Context, voter roster.RelayID) (contents, error) {
		reply, err := readAll.Call(ctx, l.config.Peers, voter, asked)
		if err == nil {
			l.answered.Store(&voter)
		}
		return reply, err
	})
	if err == nil {
		l.takeIn(reply.Records)
		l.confirmedAsOf(start.Add(-reply.Age))
	}
	return err
}

// takeIn obeys records at once. The table fetches its own copy.
func (l *List) takeIn(records [][]byte) {
	for _, record := range records {
		l.heed(record)
	}
}

func mergeInto(book *trust.Book, records [][]byte) {
	for _, record := range records {
		if entry, _, ok := decode(record); ok {
			book.Merge(entry)
		}
	}
}

func (l *List) confirmedAsOf(moment time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if moment.After(*l.confirmedAt.Load()) {
		l.confirmedAt.Store(&moment)
	}
}
