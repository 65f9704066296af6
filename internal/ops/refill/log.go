package refill

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

const day = 24 * time.Hour

// Deposit is one that may have been sent.
type Deposit struct {
	Wallet config.Address `json:"wallet"`
	Nonce  uint64         `json:"nonce"`
	Gwei   eth.Gwei       `json:"gwei"`
	Tip    *big.Int       `json:"tip"`
	FeeCap *big.Int       `json:"fee_cap"`
	// At is when it was last sent, and Mined when its nonce was first seen to be used.
	At    time.Time `json:"at"`
	Mined time.Time `json:"mined,omitzero"`
}

// Log is the file of recent deposits, from which the limit is counted.
type Log struct {
	path     string
	lock     *flock.Flock
	deposits []Deposit
}

// OpenLog fails if another process has the file, since two would each spend the whole limit.
func OpenLog(path string) (*Log, error) {
	l := &Log{path: path, lock: flock.New(path + ".lock")}
	if locked, err := l.lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("another refill is running with %s", path)
	}
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &l.deposits)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(fmt.Errorf("%s has the day's deposits, and cannot be read: %w\nDeleting it starts the limit afresh", path, err), l.Close())
	}
	return l, nil
}

// Close lets another process open it.
func (l *Log) Close() error { return l.lock.Close() }

func (l *Log) last(wallet config.Address) (_ Deposit, made bool) {
	for _, d := range slices.Backward(l.deposits) {
		if d.Wallet == wallet {
			return d, true
		}
	}
	return Deposit{}, false
}

func (d Deposit) isAfter(since time.Time) bool { return d.At.After(since) || d.Mined.After(since) }

func (l *Log) spentSince(since time.Time) (spent eth.Gwei) {
	for _, d := range l.deposits {
		if d.isAfter(since) {
			spent += d.Gwei
		}
	}
	return spent
}

// note syncs a deposit, in place of any with its nonce.
func (l *Log) note(d Deposit) error {
	since := time.Now().Add(-2 * day)
	deposits := append(slices.DeleteFunc(slices.Clone(l.deposits), func(old Deposit) bool {
		return old.Wallet == d.Wallet && old.Nonce == d.Nonce || !old.isAfter(since)
	}), d)
	text, err := json.MarshalIndent(deposits, "", "  ")
	if err != nil {
		return err
	}
	dir := filepath.Dir(l.path)
	if err := errors.Join(renameio.WriteFile(l.path, text, 0o600, renameio.WithTempDir(dir)), kv.SyncDir(vfs.Default, dir)); err != nil {
		return fmt.Errorf("cannot note the deposit: %w", err)
	}
	l.deposits = deposits
	return nil
}
