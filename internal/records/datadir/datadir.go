// Package datadir keeps what a voter must never forget, and tells whether it has.
//
// rosters.json holds the rosters in hand, with this voter's promises about their successors.
// voter.json holds the highest slot that it may have voted in, and seals both files: it has a
// digest of rosters.json, and the change time of an empty stamp file that is made anew for
// each save. The kernel sets a change time and no program can, so no copy of the files has
// the same one, whether it was made by cp, rsync, tar or hard links. Peers believe what a voter
// says of its records, so each has a checksum, and a file with a damaged one counts as missing.
//
// A block-level snapshot keeps change times. The machine's memory shows one until the next
// reboot (see memory.go), and after that only peers can (see package recovery). So the
// checkpoint is never put on disk, where nothing could show that it is the last.
package datadir

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

const (
	rostersFile = "rosters.json"
	sealFile    = "voter.json"
	stampPrefix = "voter.stamp."

	otherBids = "bids/ has been emptied or replaced"
)

// Contents is what a relay finds in its folder as it starts.
type Contents struct {
	// Records claim no witness unless the folder is as the last run left it.
	Records []membership.Record
	// Doubt says why a folder that has rosters is not trusted, if it is not.
	Doubt string
	// LastNetwork is the one that the folder last ran in, if nothing but rosters.json has been touched since.
	LastNetwork string
	// Voted is known even of a copy.
	Voted Voted
	// Checkpoint is the last that was made, if the machine's memory has it and confirms the folder.
	Checkpoint *message.Checkpoint
}

// Dir is an open data folder. Its caller must hold a lock that keeps other processes out.
type Dir struct {
	path string
	run  string
	// marker stays open, so that a seal can tell a change of its owner from another file in its place.
	marker *os.File
	memory *memory

	tablesDoubted bool
	// lastNetwork and lastOnSale are as the folder was found.
	lastNetwork string
	lastOnSale  auction.Slot

	mu         sync.Mutex
	generation uint64
	version    version
	level      level.Level
}

// Open reads a folder, and seals it for a new run. The marker is a file that was made with the store of
// bids. The owner tells apart relays that have the same path. Checkpoints are kept under volatile: see SharedMemory.
func Open(path, marker, volatile string, owner []byte) (*Dir, Contents, error) {
	return open(vfs.Default, path, marker, volatile, owner)
}

// open syncs through files, which a test can watch.
func open(files vfs.FS, path, marker, volatile string, owner []byte) (*Dir, Contents, error) {
	d := &Dir{path: path, run: rand.Text()}
	last, _ := readSeal(path) // one that cannot be read is as good as none
	found, rosters, err := readRosters(path, &last)
	if err != nil {
		return nil, found, fmt.Errorf("read %s: %w: install the current roster and delete this file, to fetch it again from peers", filepath.Join(path, rostersFile), err)
	}
	bidsMadeAt, err := changeTime(marker)
	if err != nil {
		return nil, found, err
	}
	var remembered image
	d.memory, remembered = openMemory(volatile, path, owner)
	if d.memory.predates(last.StampedAt) && sealedByEarlierRelease(path) {
		remembered = image{} // an earlier release has run on the folder since, and keeps its own memory
	}

	if d.version.Digest = digest(rosters); len(last.Versions) > 0 {
		found.Voted = last.Versions[len(last.Versions)-1].Voted
		d.version.Voted = found.Voted
	}
	at := last.find(rosters, len(found.Records))
	doubt := d.doubt(&last, at >= 0, bidsMadeAt, remembered)
	if len(last.Versions) > 0 && d.doubt(&last, true, bidsMadeAt, remembered) == "" {
		found.LastNetwork = last.Versions[len(last.Versions)-1].Network
		d.version.Network, d.lastNetwork = found.LastNetwork, found.LastNetwork
	}
	if d.tablesDoubted, err = doubtTables(path, doubt != ""); err != nil {
		return nil, found, errors.Join(err, d.memory.close())
	}
	if doubt != "" {
		// A copy may be only in the page cache. It stays in doubt until the seal, so a run that is killed here leaves this to the next.
		if err := kv.SyncTree(files, path); err != nil {
			return nil, found, fmt.Errorf("sync %s: %w", path, err)
		}
	}
	d.version.Doubted = doubt != "" || last.Versions[at].Doubted
	for i := range found.Records {
		if at >= 0 {
			found.Records[i].Recovery = last.Versions[at].Records[i]
		}
		if d.version.Doubted {
			found.Records[i].Doubt()
		}
		if record := &found.Records[i].Recovery; doubt != "" {
			record.LostBids, found.Doubt = record.LostBids || doubt == otherBids, doubt
		}
		if record := found.Records[i].Recovery; !record.LostBids {
			d.lastOnSale = max(d.lastOnSale, record.Slot)
		}
		d.version.Records = append(d.version.Records, found.Records[i].Recovery)
	}
	if doubt == "" && (last.Run == remembered.Run || last.Run == remembered.Next) {
		found.Checkpoint = decodeCheckpoint(remembered)
	}
	if found.Checkpoint != nil {
		inherited := remembered
		inherited.Run, inherited.Generation, inherited.Next = last.Run, last.Generation, d.run
		d.memory.inherit(inherited)
	}
	d.generation = max(last.Generation, remembered.Generation)
	if d.marker, err = os.Open(marker); err != nil {
		return nil, found, errors.Join(err, d.memory.close())
	}
	if err := d.seal(d.version); err != nil {
		return nil, found, errors.Join(err, d.Close())
	}
	return d, found, nil
}

// Save syncs records in place of the last ones. After a crash the folder has all of one or the other.
func (d *Dir) Save(records []membership.Record) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	rosters, next, err := versionOf(records)
	if err != nil {
		return err
	}
	if err := d.raiseLevel(membership.LevelOn(records)); err != nil {
		return err
	}
	if next.Digest != d.version.Digest {
		if err := d.seal(d.version, next); err != nil {
			return err
		}
		if err := d.replace(rostersFile, rosters); err != nil {
			return err
		}
		d.version = next
		if err := d.syncNames(); err != nil {
			return err
		}
	}
	d.version = next
	return d.seal(next)
}

// Checkpoint replaces or continues the last checkpoint. It touches only memory, so it never waits for the disk.
func (d *Dir) Checkpoint(checkpoint *message.Checkpoint) {
	if checkpoint.Continues {
		d.memory.addSequel(codec.Marshal(checkpoint))
	} else {
		d.memory.setCheckpoint(codec.Marshal(checkpoint))
	}
}

func decodeCheckpoint(remembered image) (whole *message.Checkpoint) {
	for _, data := range slices.Concat([][]byte{remembered.Checkpoint}, remembered.sequels) {
		var checkpoint message.Checkpoint
		if codec.Unmarshal(data, &checkpoint) != nil {
			return nil
		}
		whole = checkpoint.After(whole)
	}
	return whole
}

// Close leaves the last checkpoint in the machine's memory. The relay must have stopped voting.
func (d *Dir) Close() error { return errors.Join(d.memory.close(), d.marker.Close()) }

// LastOnSale returns the newest slot that had gone on sale when the folder and its bids were last in use, or zero.
func (d *Dir) LastOnSale() auction.Slot { return d.lastOnSale }

// HasMovedTo reports whether the folder comes straight from a network other than one, and so has lost nothing.
func (d *Dir) HasMovedTo(network string) bool { return d.lastNetwork != "" && d.lastNetwork != network }

// Run returns a secret that only those who can read the folder know, and that lasts for this run.
func (d *Dir) Run() string { return d.run }

// ReadRun returns Run for the relay that is running on a folder.
func ReadRun(path string) (string, error) {
	last, err := readSeal(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("no relay has run on %s", path)
	}
	return last.Run, err
}

// HasRun reports whether a relay has ever saved a roster in a folder.
func HasRun(path string) bool {
	last, _ := readSeal(path)
	return len(ReadRosters(path)) > 0 || len(last.Versions) > 0 && last.Versions[0].Network != ""
}

// ReadRosters returns the rosters in a folder, oldest first, without opening it. It finds none in a file that it cannot use.
func ReadRosters(path string) []membership.Record {
	last, _ := readSeal(path)
	found, _, _ := readRosters(path, &last)
	return found.Records
}

func (d *Dir) replace(name string, text []byte) error {
	return renameio.WriteFile(filepath.Join(d.path, name), text, 0o600, renameio.WithTempDir(d.path))
}

func (d *Dir) syncNames() error { return kv.SyncDir(vfs.Default, d.path) }

// readRosters finds no records in a file that is missing or damaged, which matches no seal that has some.
func readRosters(path string, last *seal) (found Contents, text []byte, err error) {
	if text, err = os.ReadFile(filepath.Join(path, rostersFile)); errors.Is(err, fs.ErrNotExist) {
		return found, nil, nil
	}
	var objects []json.RawMessage
	if err == nil {
		err = json.Unmarshal(text, &objects)
	}
	damaged := Contents{Doubt: rostersFile + " is damaged"}
	if _, torn := errors.AsType[*json.SyntaxError](err); torn {
		return damaged, text, nil
	}
	for _, object := range objects {
		var record membership.Record
		// Only the seal's digest can show damage to the record of an earlier release.
		if summed, err := unmarshalSummed(object, &record); err != nil || !summed && last.Run != "" && last.find(text, len(objects)) < 0 {
			return damaged, text, nil //nolint:nilerr // as good as none
		}
		found.Records = append(found.Records, record)
	}
	return found, text, err
}
