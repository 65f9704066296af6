package refill

import (
	"cmp"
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
	"github.com/ethereum/go-ethereum/common"
	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

const (
	day = 24 * time.Hour
	// LogName is the log's file, unless the operator names another.
	LogName = "refills.json"
)

// Deposit is one nonce's, and may have been sent.
type Deposit struct {
	Wallet config.Address `json:"wallet"`
	Nonce  uint64         `json:"nonce"`
	// Gwei is what the limit counts: the most that any try may deposit, or zero if none took effect.
	Gwei eth.Gwei `json:"gwei"`
	// Tip and FeeCap are those of the last try.
	Tip    *big.Int `json:"tip"`
	FeeCap *big.Int `json:"fee_cap"`
	// At is when it was last sent, and Mined when its nonce was first seen to be used.
	At    time.Time `json:"at"`
	Mined time.Time `json:"mined,omitzero"`
	// Tries are oldest first. Logs of v0.7.0 have none.
	Tries []Try `json:"tries,omitempty"`
	// Settled is the head's slot when the beacon chain was first seen to have the outcome.
	Settled auction.Slot `json:"settled_slot,omitzero"`
}

// Try is a signed transaction.
type Try struct {
	Hash common.Hash `json:"hash"`
	Gwei eth.Gwei    `json:"gwei"`
	// Slot is the head's when it was made.
	Slot auction.Slot `json:"slot"`
}

// Log has the recent deposits, from which the limit is counted. Each of its files has all of them.
type Log struct {
	paths    []string
	locks    []*flock.Flock
	deposits []Deposit
}

// LogsOf returns the log's files for a keystore. The first belongs to the keystore, so that a restart in another folder finds it.
// The second is the one that the operator names, or else any that the working folder has.
func LogsOf(keystore, named string) ([]string, error) {
	keystore, err := filepath.EvalSymlinks(keystore)
	if err != nil {
		return nil, err
	}
	var paths []string
	own := LogName
	if named != "" { // the folder may have another wallet's keystore, whose refill runs too
		own = filepath.Base(keystore) + "." + LogName
	}
	if dir := filepath.Dir(keystore); isWritable(dir) {
		paths = append(paths, filepath.Join(dir, own))
	} else if dir, err := os.UserConfigDir(); err == nil && os.MkdirAll(filepath.Join(dir, "tollgate"), 0o700) == nil && isWritable(filepath.Join(dir, "tollgate")) {
		paths = append(paths, filepath.Join(dir, "tollgate", own))
	}
	if _, err := os.Stat(LogName); named != "" || err == nil {
		paths = append(paths, cmp.Or(named, LogName))
	}
	if len(paths) == 0 {
		return nil, errors.New("neither the keystore's folder nor the user's can be written: give --log, with a full path")
	}
	return slices.CompactFunc(paths, isOneFile), nil
}

func isWritable(dir string) bool {
	probe, err := os.CreateTemp(dir, ".refills")
	return err == nil && errors.Join(probe.Close(), os.Remove(probe.Name())) == nil
}

func isOneFile(a, b string) bool {
	dirA, errA := os.Stat(filepath.Dir(a))
	dirB, errB := os.Stat(filepath.Dir(b))
	return errA == nil && errB == nil && os.SameFile(dirA, dirB) && filepath.Base(a) == filepath.Base(b)
}

// OpenLog fails if another process has any of the files, since two would each spend the whole limit.
func OpenLog(paths ...string) (*Log, error) {
	l := &Log{paths: paths}
	for _, path := range paths {
		if err := l.read(path); err != nil {
			return nil, errors.Join(err, l.Close())
		}
	}
	if len(paths) > 1 {
		if err := l.write(l.deposits); err != nil {
			return nil, errors.Join(err, l.Close())
		}
	}
	return l, nil
}

func (l *Log) read(path string) error {
	lock := flock.New(path + ".lock")
	l.locks = append(l.locks, lock)
	if locked, err := lock.TryLock(); err != nil {
		return err
	} else if !locked {
		return fmt.Errorf("another refill is running with %s", path)
	}
	var deposits []Deposit
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &deposits)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s has the day's deposits, and cannot be read: %w\nDeleting it starts the limit afresh", path, err)
	}
	for _, d := range deposits {
		if held := slices.IndexFunc(l.deposits, d.hasNonceOf); held < 0 {
			l.deposits = append(l.deposits, d)
		} else if d.At.After(l.deposits[held].At) {
			l.deposits[held] = d
		}
	}
	return nil
}

// Close lets another process open it.
func (l *Log) Close() (err error) {
	for _, lock := range l.locks {
		err = errors.Join(err, lock.Close())
	}
	return err
}

func (d Deposit) hasNonceOf(other Deposit) bool {
	return d.Wallet == other.Wallet && d.Nonce == other.Nonce
}

// around returns a wallet's last deposit below a nonce, the one with that nonce, and the sum of those above it.
func (l *Log) around(wallet config.Address, nonce uint64) (below, at *Deposit, above eth.Gwei) {
	for _, d := range l.deposits {
		switch {
		case d.Wallet != wallet:
		case d.Nonce > nonce:
			above += d.Gwei
		case d.Nonce == nonce:
			at = &d
		case below == nil || d.Nonce > below.Nonce:
			below = &d
		}
	}
	return below, at, above
}

func (d Deposit) isAfter(since time.Time) bool { return d.At.After(since) || d.Mined.After(since) }

// spentBeside is the day's deposits, apart from any that the given one would replace.
func (l *Log) spentBeside(next Deposit) (spent eth.Gwei) {
	for _, d := range l.deposits {
		if d.isAfter(time.Now().Add(-day)) && !d.hasNonceOf(next) {
			spent += d.Gwei
		}
	}
	return spent
}

// note syncs a deposit, in place of any with its nonce.
func (l *Log) note(d Deposit) error {
	since := time.Now().Add(-2 * day)
	return l.write(append(slices.DeleteFunc(slices.Clone(l.deposits), func(old Deposit) bool { return old.hasNonceOf(d) || !old.isAfter(since) }), d))
}

func (l *Log) write(deposits []Deposit) error {
	text, err := json.MarshalIndent(deposits, "", "  ")
	for _, path := range l.paths {
		if err == nil {
			err = writeSynced(path, text)
		}
	}
	if err != nil {
		return fmt.Errorf("cannot note the deposit: %w", err)
	}
	l.deposits = deposits
	return nil
}

func writeSynced(path string, text []byte) error {
	dir := filepath.Dir(path)
	return errors.Join(renameio.WriteFile(path, text, 0o600, renameio.WithTempDir(dir)), kv.SyncDir(vfs.Default, dir))
}

// haltFiles are beside each of the log's files, since any of those may be the one that lasts.
func (l *Log) haltFiles(builder config.PublicKey) (paths []string) {
	for _, path := range l.paths {
		paths = append(paths, fmt.Sprintf("%s.halted-%x", path, builder[:4]))
	}
	return paths
}

// halt stops a builder's refills until the refill's own operator ends that. Any member can make the relays accept a stray, and so can a thief.
func (l *Log) halt(builder config.PublicKey, why error) (err error) {
	for _, path := range l.haltFiles(builder) {
		if isAbsent(path) {
			err = errors.Join(err, writeSynced(path, fmt.Appendf(nil, "%s: %v\n", time.Now().UTC().Format(time.RFC3339), why)))
		}
	}
	return err
}

func (l *Log) whyHalted(builder config.PublicKey) error {
	if slices.ContainsFunc(l.haltFiles(builder), func(path string) bool { return !isAbsent(path) }) {
		return errStrayed
	}
	return nil
}

func isAbsent(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}
