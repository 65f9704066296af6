package builders

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/records/quorum"
)

// askFile returns the digest of what a peer's roster file says of builders.
const askFile rpc.Procedure[struct{}, uint64] = "builders.file"

var errOtherFile = errors.New("its roster file has other builders")

// SetFile hands over the roster file, before Run and whenever it has been loaded again.
func (l *List) SetFile(file trust.File) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.file = file
	l.summed.Store(nil)
}

// seed returns what the roster file adds to a quorum's book as the relay starts. A book may be empty because its founders crashed too soon.
func (l *List) seed(book *trust.Book, founds bool) []trust.Entry {
	if !founds && len(book.Entries()) > 0 {
		return nil
	}
	return book.Seed(l.file)
}

func (l *List) fileDigest(context.Context, roster.RelayID, struct{}) (uint64, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return digestOf(encode(new(trust.Book).Seed(l.file))), nil
}

// sow seeds the list, if a quorum's files say the same. Otherwise one member's edit would list or block a builder at every relay.
func (l *List) sow(ctx context.Context) {
	for ok := true; ok; ok = wait.For(ctx, retryDelay) {
		founds := l.config.Founds()
		l.mu.RLock()
		seeds := l.seed(&l.book, founds)
		l.mu.RUnlock()
		if len(seeds) == 0 {
			return
		} else if differs, err := l.compareFiles(ctx); err == nil {
			l.decide(func(book *trust.Book) []trust.Entry { return l.seed(book, founds) })
			return
		} else if differs {
			return
		}
	}
}

// compareFiles fails unless a quorum has this relay's builders in its files.
func (l *List) compareFiles(ctx context.Context) (differs bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, commandPatience)
	defer cancel()
	members := l.table.Roster()
	own, _ := l.fileDigest(ctx, l.config.Self, struct{}{})
	var other atomic.Bool
	_, err = quorum.Call(ctx, members.AllVoters(), members.IsQuorum, 0, func(voter roster.RelayID) (digest uint64, err error) {
		if voter == l.config.Self {
			return own, nil
		} else if digest, err = askFile.Call(ctx, l.config.Peers, voter, struct{}{}); err == nil && digest != own {
			other.Store(true)
			err = errOtherFile
		}
		return digest, err
	})
	return other.Load(), err
}
