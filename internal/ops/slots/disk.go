package slots

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// format numbers the form of a file. Fields may be added to a Record without a new one.
	format    = 1
	saveEvery = time.Second
)

// file holds one place of the ring. It is written in place and never synced: one that is lost or torn is a gap, which a story allows for.
type file struct {
	Format int             `json:"format"`
	CRC32  uint32          `json:"crc32"`
	Body   json.RawMessage `json:"body"`
}

type stored struct {
	Record Record                  `json:"record"`
	Left   map[string]auction.Slot `json:"left,omitempty"`
}

// Keeper keeps a recorder's summaries in a folder, so that they outlast a restart. A failing disk costs only those.
type Keeper struct {
	Recorder *Recorder
	Dir      string
	// AwaitLull returns once bidding is not at its peak.
	AwaitLull func(context.Context)
	Logger    *slog.Logger
}

func (k *Keeper) path(slot auction.Slot) string {
	return filepath.Join(k.Dir, fmt.Sprintf("%04d.json", slot%Kept))
}

// Load fills a new recorder with what earlier runs saved.
func (k *Keeper) Load() {
	files, err := os.ReadDir(k.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		k.Logger.Warn("the slots' records are lost", "error", err)
	}
	for _, file := range files {
		if ours, _ := filepath.Match("[0-9][0-9][0-9][0-9].json", file.Name()); !ours {
			continue
		}
		path := filepath.Join(k.Dir, file.Name())
		text, err := os.ReadFile(path)
		if err == nil {
			err = k.Recorder.restore(text)
		}
		if err != nil {
			k.Logger.Warn("a slot's record is lost", "file", path, "error", err)
		}
	}
}

func (r *Recorder) restore(text []byte) error {
	var f file
	// What follows the first value is the end of a longer one, which a crash has left.
	switch err := json.NewDecoder(bytes.NewReader(text)).Decode(&f); {
	case err != nil:
		return err
	case f.Format != format:
		return fmt.Errorf("it has format %d, and this release reads %d", f.Format, format)
	case f.CRC32 != crc32.ChecksumIEEE(f.Body):
		return errors.New("its checksum is wrong")
	}
	var s stored
	if err := json.Unmarshal(f.Body, &s); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	s.Record.restored = true
	r.records[s.Record.Slot%Kept] = &s.Record
	for relay, from := range s.Left {
		r.left[relay] = max(r.left[relay], from)
	}
	return nil
}

// Run saves what has changed, until ctx ends and once more then.
func (k *Keeper) Run(ctx context.Context) {
	for range wait.Every(ctx, saveEvery) {
		k.AwaitLull(ctx)
		k.save()
	}
	k.save()
}

func (k *Keeper) save() {
	for _, s := range k.Recorder.takeUnsaved() {
		if err := k.write(s); err != nil {
			k.Logger.Warn("could not save a slot's record yet", "slot", s.Record.Slot, "error", err)
			k.Recorder.saveAgain(s.Record.Slot)
		}
	}
}

// takeUnsaved gives a slot that is not over as partial, since the relay may stop before it saves again.
func (r *Recorder) takeUnsaved() (all []stored) {
	current := r.network.SlotAt(r.now())
	for place := range Kept {
		r.mu.Lock()
		if record := r.records[place]; record != nil && record.unsaved {
			record.unsaved = record.Slot >= current
			s := stored{record.summary(), maps.Clone(r.left)}
			maps.DeleteFunc(s.Left, func(_ string, from auction.Slot) bool { return from+Kept < current })
			s.Record.Partial = record.Partial || record.unsaved
			all = append(all, s)
		}
		r.mu.Unlock()
	}
	return all
}

func (r *Recorder) saveAgain(slot auction.Slot) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if record := r.find(slot); record != nil {
		record.unsaved = true
	}
}

func (k *Keeper) write(s stored) error {
	body, err := json.Marshal(s)
	if err != nil {
		return err
	}
	text, err := json.Marshal(file{format, crc32.ChecksumIEEE(body), body})
	if err != nil {
		return err
	}
	if err := os.Mkdir(k.Dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	out, err := os.OpenFile(k.path(s.Record.Slot), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = out.Write(text)
	return errors.Join(err, out.Truncate(int64(len(text))), out.Close())
}
