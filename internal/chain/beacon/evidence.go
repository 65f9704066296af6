package beacon

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

// KeepEvidence keeps in a folder the blocks that GuardStake may need, and takes back those of the last run.
// A node may no longer show a block that has lost, so a restart would otherwise cost the stake its report.
func (c *Client) KeepEvidence(ctx context.Context, dir string) {
	noted := wait.NewSignal()
	c.mu.Lock()
	c.publicNoted = noted
	c.mu.Unlock()
	kept := c.loadEvidence(dir)
	for ok := true; ok; ok = noted.Await(ctx, c.network.SlotDuration) {
		if err := c.saveEvidence(dir, kept); err != nil {
			c.logger.Warn("could not store the blocks that guard the stake", "error", err)
			wait.For(ctx, c.network.SlotDuration)
			noted.Raise()
		}
	}
	_ = c.saveEvidence(dir, kept) // the relay is stopping
}

// loadEvidence returns the names of all the files, so that any which is unreadable is removed.
func (c *Client) loadEvidence(dir string) map[string]bool {
	kept := map[string]bool{}
	files, _ := os.ReadDir(dir) // there is none before Gloas
	for _, file := range files {
		kept[file.Name()] = true
		encoded, _ := os.ReadFile(filepath.Join(dir, file.Name())) //nolint:gosec // the relay's own folder
		if block, err := eth.ParseBeaconBlock(c.network, encoded, true); err == nil && block.Root.String() == file.Name() {
			c.NotePublic(block)
		}
	}
	return kept
}

func (c *Client) saveEvidence(dir string, kept map[string]bool) error {
	wanted := map[string]*eth.SignedBlock{}
	for root, block := range c.publicBlocks(c.network.SlotAt(time.Now())) {
		wanted[root.String()] = block
	}
	for name := range kept {
		if wanted[name] == nil {
			delete(kept, name)
			_ = os.Remove(filepath.Join(dir, name)) // or the next run does
		}
	}
	for name, block := range wanted {
		if kept[name] {
			continue
		}
		if err := errors.Join(os.MkdirAll(dir, 0o700), renameio.WriteFile(filepath.Join(dir, name), block.SSZ(), 0o600, renameio.WithTempDir(dir))); err != nil {
			return err
		}
		kept[name] = true
	}
	return nil
}
