package datadir

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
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
	Voted   Voted  `json:",omitzero"`
	// Doubted keeps the doubt about a folder until its rosters.json has been written again.
	Doubted bool `json:",omitempty"`
}

// Voted is who voted in the last roster that a folder saw take over.
type Voted struct {
	Network string
	Seats   []membership.Seat `json:"Keys"`
}

func versionOf(records []membership.Record) (rosters []byte, v version, err error) {
	objects := make([]json.RawMessage, len(records))
	for i, record := range records {
		if objects[i], err = marshalSummed(record); err != nil {
			return nil, v, err
		}
		v.Records, v.Network = append(v.Records, record.Recovery), record.Network
		if record.From != membership.Undecided {
			v.Voted = Voted{record.Network, record.Seats}
		}
	}
	rosters, err = json.Marshal(objects)
	v.Digest = digest(rosters)
	return rosters, v, err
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

func changeTime(path string) (int64, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return stat.Ctim.Nano(), err
}

func digest(text []byte) string {
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:])
}
