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
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
)

const (
	rostersFile = "rosters.json"
	sealFile    = "voter.json"
	stampPrefix = "voter.stamp."

	otherBids = "bids/ has been emptied or replaced"
)

// seal is the content of voter.json.
type seal struct {
	// Run is random, and new at each start.
	Run string
	// Generation counts the saves, and names the stamp.
	Generation uint64
	StampedAt  int64
	// Versions describes rosters.json. It has a second entry while that file is being replaced.
	Versions []version
	// BidsMadeAt is the change time of a file that was made with the store of bids. It is zero in older seals.
	BidsMadeAt int64
}

// find returns the place in Versions of a content of rosters.json, or -1.
func (s *seal) find(rosters []byte, records int) int {
	return slices.IndexFunc(s.Versions, func(v version) bool { return v.Digest == digest(rosters) && len(v.Records) == records })
}

// version is one content of rosters.json, and the voter's record under each roster in it.
type version struct {
	Digest  string
	Records []recovery.Record
	// Network is the last that the folder has saved a roster of.
	Network string `json:",omitempty"`
}

// Contents is what a relay finds in its folder as it starts.
type Contents struct {
	// Records claim no witness unless the folder is as the last run left it.
	Records []membership.Record
	// Doubt says why a folder that has rosters is not trusted, if it is not.
	Doubt string
	// LastNetwork is the one that the folder last ran in, if nothing but rosters.json has been touched since.
	LastNetwork string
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

	mu         sync.Mutex
	generation uint64
	version    version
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

	d.version.Digest = digest(rosters)
	at := last.find(rosters, len(found.Records))
	doubt := d.doubt(&last, at >= 0, bidsMadeAt, remembered)
	if len(last.Versions) > 0 && d.doubt(&last, true, bidsMadeAt, remembered) == "" {
		found.LastNetwork = last.Versions[len(last.Versions)-1].Network
		d.version.Network = found.LastNetwork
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
	for i := range found.Records {
		if at >= 0 {
			found.Records[i].Recovery = last.Versions[at].Records[i]
		}
		if record := &found.Records[i].Recovery; doubt != "" {
			record.Doubt()
			record.LostBids, found.Doubt = record.LostBids || doubt == otherBids, doubt
		}
		d.version.Records = append(d.version.Records, found.Records[i].Recovery)
	}
	if doubt == "" && (last.Run == remembered.Run || last.Run == remembered.Next) {
		found.Checkpoint = decodeCheckpoint(remembered.Checkpoint)
	}
	if found.Checkpoint != nil {
		d.memory.inherit(image{Run: last.Run, Generation: last.Generation, Next: d.run, Checkpoint: remembered.Checkpoint})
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

func (d *Dir) doubt(last *seal, rostersMatch bool, bidsMadeAt int64, remembered image) string {
	stampedAt, err := changeTime(d.stamp(last.Generation))
	switch {
	case last.Run == "":
		return sealFile + " is damaged, or missing as in a folder of an earlier release"
	case err != nil || stampedAt != last.StampedAt:
		return "its files have been copied, or their owner or mode has been changed"
	case !rostersMatch:
		return rostersFile + " has been replaced"
	case remembered.Generation > last.Generation || remembered.Generation == last.Generation && remembered.Run != last.Run:
		return "it is older than the one that this machine last ran on"
	case last.BidsMadeAt != 0 && last.BidsMadeAt != bidsMadeAt:
		return otherBids
	}
	return ""
}

// Save syncs records in place of the last ones. After a crash the folder has all of one or the other.
func (d *Dir) Save(records []membership.Record) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	rosters, next, err := versionOf(records)
	if err != nil {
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

func versionOf(records []membership.Record) (rosters []byte, v version, err error) {
	objects := make([]json.RawMessage, len(records))
	for i, record := range records {
		if objects[i], err = marshalSummed(record); err != nil {
			return nil, v, err
		}
		v.Records, v.Network = append(v.Records, record.Recovery), record.Network
	}
	rosters, err = json.Marshal(objects)
	v.Digest = digest(rosters)
	return rosters, v, err
}

// Checkpoint replaces the last checkpoint. It touches only memory, so it never waits for the disk.
func (d *Dir) Checkpoint(checkpoint *message.Checkpoint) {
	d.memory.setCheckpoint(codec.Marshal(checkpoint))
}

func decodeCheckpoint(data []byte) *message.Checkpoint {
	var checkpoint message.Checkpoint
	if codec.Unmarshal(data, &checkpoint) != nil {
		return nil
	}
	return &checkpoint
}

// Close leaves the last checkpoint in the machine's memory. The relay must have stopped voting.
func (d *Dir) Close() error { return errors.Join(d.memory.close(), d.marker.Close()) }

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

// ReadRosters returns the rosters in a folder, oldest first, without opening it. It finds none in a file that it cannot use.
func ReadRosters(path string) []membership.Record {
	last, _ := readSeal(path)
	found, _, _ := readRosters(path, &last)
	return found.Records
}

// seal writes voter.json with a new stamp. The old stamps are gone by the time that it
// returns, so that putting back only the files that differ cannot revive an older seal.
func (d *Dir) seal(versions ...version) error {
	d.generation++
	stamp := d.stamp(d.generation)
	if err := os.WriteFile(stamp, nil, 0o600); err != nil {
		return err
	}
	var marker unix.Stat_t
	stampedAt, err := changeTime(stamp)
	if err = cmp.Or(err, unix.Fstat(int(d.marker.Fd()), &marker)); err != nil {
		return err
	}
	text, err := marshalSummed(seal{Run: d.run, Generation: d.generation, StampedAt: stampedAt, Versions: versions, BidsMadeAt: marker.Ctim.Nano()})
	if err == nil {
		err = d.replace(sealFile, text)
	}
	if err != nil {
		return errors.Join(err, os.Remove(stamp))
	}
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		if old := filepath.Join(d.path, entry.Name()); strings.HasPrefix(entry.Name(), stampPrefix) && old != stamp {
			err = cmp.Or(err, os.Remove(old))
		}
	}
	if err = cmp.Or(err, d.syncNames()); err == nil {
		d.memory.setSeal(d.run, d.generation)
	}
	return err
}

func (d *Dir) stamp(generation uint64) string {
	return filepath.Join(d.path, fmt.Sprint(stampPrefix, generation))
}

func (d *Dir) replace(name string, text []byte) error {
	return renameio.WriteFile(filepath.Join(d.path, name), text, 0o600, renameio.WithTempDir(d.path))
}

func (d *Dir) syncNames() error { return kv.SyncDir(vfs.Default, d.path) }

func readSeal(path string) (last seal, err error) {
	name := filepath.Join(path, sealFile)
	text, err := os.ReadFile(name)
	if err == nil {
		_, err = unmarshalSummed(text, &last)
	}
	if err != nil {
		return seal{}, fmt.Errorf("read %s: %w", name, err)
	}
	return last, nil
}

func sealedByEarlierRelease(path string) bool {
	text, err := os.ReadFile(filepath.Join(path, sealFile))
	return err == nil && !strings.Contains(string(text), sumKey)
}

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

func changeTime(path string) (int64, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return stat.Ctim.Nano(), err
}

func digest(text []byte) string {
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:])
}
