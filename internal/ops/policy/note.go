package policy

import (
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const noteFile = "compared.json"

// Note is what `tollgate change-over` leaves in a data folder: the relays of the earlier release whose files had a policy.
// New relays cannot ask those.
type Note struct {
	Policy string           `json:"policy"`
	Relays []roster.RelayID `json:"relays"`
}

// Save replaces a folder's note. Anyone may read it, since the relay may run as another user.
func (n Note) Save(dir string) error {
	text, err := json.Marshal(n)
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(dir, noteFile), text, 0, renameio.WithTempDir(dir), renameio.WithStaticPermissions(0o644))
}

// ReadNote finds no relays in a note that is missing or damaged, so they are all awaited.
func ReadNote(dir string) (n Note) {
	if text, err := os.ReadFile(filepath.Join(dir, noteFile)); err != nil || json.Unmarshal(text, &n) != nil {
		return Note{}
	}
	return n
}
