// Package builders keeps the decisions of package trust on every relay's disk, and
// the copies in step. Decisions come from operators' commands, from each relay's
// roster file, and from the relays themselves when a block proves invalid.
package builders

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/notices"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

const (
	// bindsAfter is how long after its write a decision binds every relay that serves.
	bindsAfter = 400 * time.Millisecond
	// lease is how old a list may be for bids to be let in by it. Each header is judged again.
	lease = 6 * time.Second
	// catchUpPatience is how long a builder waits for a list that is not ready.
	catchUpPatience = time.Second
)

var (
	errNotCaughtUp = auction.Refuse(auction.Unavailable, "this relay has yet to hear from its peers which builders may bid")
	errStale       = auction.Refuse(auction.Unavailable, "this relay has not heard lately from a quorum which builders may bid")
)

// Config describes one relay's list.
type Config struct {
	Dir    string
	Self   roster.RelayID
	Roster *roster.Roster
	Peers  rpc.Peers
	// Group must have its Gossip if the list is to run.
	Group *replicated.Group
	// Founds reports whether this run saw the network founded.
	Founds func() bool
	// Simulated is set if this relay has a block simulator.
	Simulated bool
	Writable  func() bool
	Logger    *slog.Logger
}

// List is one relay's copy. It is safe for concurrent use.
type List struct {
	// asking is the read of a quorum that clients share.
	asking singleflight.Group

	config Config
	table  *replicated.Table
	// caughtUp is closed once the list has its peers' decisions and its file's.
	caughtUp chan struct{}
	// work wakes Run.
	work     wait.Signal
	commands *rate.Limiter

	mu   sync.RWMutex
	book trust.Book
	// digested is the book's digest, or nil if the book has changed since.
	digested *uint64
	// summed is kept, as summing up thousands of builders takes milliseconds, and status is asked for often.
	summed atomic.Pointer[summed]
	// changes counts the book's, and pruned is the digest of the marks by which the disk was last pruned.
	changes uint64
	pruned  atomic.Uint64
	// file is the roster file that was last loaded.
	file trust.File
	// unsaved are this relay's own decisions that no quorum has confirmed.
	unsaved []trust.Entry
}

// Open reads the list from disk. Nobody may bid until Run has caught up.
func Open(c Config) (l *List, err error) {
	c.Group = cmp.Or(c.Group, new(replicated.Group))
	l = &List{config: c, caughtUp: make(chan struct{}), work: wait.NewSignal()}
	l.commands = rate.NewLimiter(notices.CommandsPerSecond, 1)
	l.table, err = replicated.Open(replicated.Config{
		Name: "builders", Dir: filepath.Join(c.Dir, "decisions"), Self: c.Self, Roster: c.Roster, Peers: c.Peers, Group: c.Group,
		Decides: true, Key: keyOf, Load: l.Heed, Offered: l.Heed, Merge: later, Needless: l.isSettled, Writable: c.Writable, Logger: c.Logger,
	})
	if err != nil {
		return nil, err
	}
	readAll.Handle(c.Peers, l.answer)
	askFile.Handle(c.Peers, l.fileDigest)
	return l, nil
}

// Heed obeys a record at once, before the table has stored it, so that a relay whose disk is slow or broken still turns a banned builder away.
func (l *List) Heed(record []byte) {
	entry, _, ok := decode(record)
	if !ok {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, news := range l.book.Merge(entry) {
		l.report(news)
	}
}

// Heeds reports whether a decision that a peer gossips may be obeyed now.
func (l *List) Heeds(peer roster.RelayID) bool { return l.table.Heeds(peer) }

// CountsAmong reports whether this copy may answer for a voter of a roster.
func (l *List) CountsAmong(members *roster.Roster) bool { return l.table.CountsAmong(members) }

// report is called for each change to the book, under l.mu.
func (l *List) report(e trust.Entry) {
	l.digested, l.changes = nil, l.changes+1
	l.config.Group.Post(noticesOf(e)[0])
	if l.hasCaughtUp() {
		l.config.Logger.Info("a decision about a builder changed", "builder", e.Builder.String(), "kind", e.Kind, "in_force", e.InForce(), "note", trust.Printable(e.Note))
	}
}

func (l *List) records() [][]byte {
	l.mu.RLock()
	entries := l.book.Entries()
	l.mu.RUnlock()
	return encode(entries)
}

// Close closes the list's database.
func (l *List) Close() error { return l.table.Close() }

func (l *List) hasCaughtUp() bool {
	select {
	case <-l.caughtUp:
		return true
	default:
		return false
	}
}

func (l *List) age() time.Duration { return l.config.Group.Gossip.Age() }

// Ready fails until the list has caught up, and whenever it has gone too long without a quorum's word.
func (l *List) Ready() error {
	switch {
	case !l.hasCaughtUp():
		return errNotCaughtUp
	case l.age() > lease:
		return errStale
	}
	return nil
}

// Await gives a list that is catching up a moment.
func (l *List) Await() { await(l.hasCaughtUp) }

// AwaitReady does the same for one that has been out of touch.
func (l *List) AwaitReady() { await(func() bool { return l.Ready() == nil }) }

func await(done func() bool) {
	for start := time.Now(); !done() && time.Since(start) < catchUpPatience; {
		time.Sleep(10 * time.Millisecond)
	}
}

// doubt returns the refusal to give in place of a final one that rests on the list, if the list may be behind.
func (l *List) doubt() *auction.Refusal {
	if l.age() > bindsAfter {
		return errStale
	}
	return nil
}

// Standing returns what is in force for a builder.
func (l *List) Standing(builder auction.PublicKey) trust.Standing {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.book.Standing(builder)
}

// Admit says whether a builder is listed, or why its bid may not enter here.
func (l *List) Admit(builder auction.PublicKey, value auction.Value) (listed bool, refusal *auction.Refusal) {
	if !l.hasCaughtUp() {
		return false, errNotCaughtUp
	} else if l.age() > lease {
		return false, errStale
	}
	standing := l.Standing(builder)
	if refusal = standing.Admit(value, l.config.Simulated); refusal != nil {
		return false, cmp.Or(l.doubt(), refusal)
	}
	return standing.Listed, nil
}

// Suspend bans a builder whose block for a slot was invalid, until an operator reinstates it.
func (l *List) Suspend(builder auction.PublicKey, slot auction.Slot) {
	l.decide(func(*trust.Book) []trust.Entry { return []trust.Entry{trust.Suspend(builder, slot)} })
}

// Decide puts in force the entries that choose returns for a quorum's book, and waits until every relay that serves obeys them.
func (l *List) Decide(ctx context.Context, choose func(*trust.Book) []trust.Entry) error {
	if !l.hasCaughtUp() {
		return errNotCaughtUp
	}
	l.commands.SetLimit(notices.CommandsPerSecond / rate.Limit(l.table.Roster().Size()))
	if err := l.commands.Wait(ctx); err != nil {
		return fmt.Errorf("too many decisions are waiting at this relay: %w", err)
	}
	// What is pushed here meanwhile is a rival, which this decision must not pass for having seen.
	seen, err := l.readQuorum(ctx, commandPatience)
	entries := l.decide(func(*trust.Book) []trust.Entry { return choose(seen) })
	switch {
	case len(entries) == 0 && err != nil:
		return fmt.Errorf("no quorum said what is in force: %w", err)
	case len(entries) == 0:
		return errors.New("there is no such decision to withdraw: check the key against `tollgate builders`")
	case err == nil:
		_, err = l.table.Put(ctx, encode(entries))
	default:
		err = errors.Join(err, l.table.Absorb(encode(entries)))
	}
	if err != nil {
		return fmt.Errorf("the change is in force at this relay, which will keep trying to pass it on, but no quorum has stored it: %w", err)
	}
	if err := l.config.Group.Cover(ctx, noticesOf(entries...)); err != nil {
		return fmt.Errorf("the change is stored, but some relays may not obey it yet: %w", err)
	}
	time.Sleep(bindsAfter)
	return nil
}

// Read lends out the book, which must not be changed or kept.
func (l *List) Read(read func(*trust.Book)) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	read(&l.book)
}

// decide puts entries in force here, and has Run take them to a quorum.
func (l *List) decide(choose func(*trust.Book) []trust.Entry) []trust.Entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	entries := choose(&l.book)
	for _, news := range l.book.Merge(entries...) {
		l.unsaved = append(l.unsaved, news)
		l.report(news)
		l.work.Raise()
	}
	return entries
}
