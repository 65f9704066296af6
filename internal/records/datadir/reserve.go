package datadir

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/leases"
)

// keptLeaves has each entry as the name of an empty file in shared memory. Its prefix is empty if the machine has none.
type keptLeaves struct{ prefix string }

// KeptLeaves returns the relay's memory of leaves for one key on one chain, which scope must name.
func (d *Dir) KeptLeaves(scope []byte) leases.Memory {
	if d.memory.path == "" {
		return keptLeaves{}
	}
	return keptLeaves{d.memory.path + "." + digest(scope)[:16] + "."}
}

func (m keptLeaves) path(k leases.Kept) string {
	return fmt.Sprintf("%s%d.%d.%x", m.prefix, uint64(k.Slot), k.Leaf, k.Message[:])
}

func (m keptLeaves) List() (all []leases.Kept) {
	if m.prefix == "" {
		return nil
	}
	paths, _ := filepath.Glob(m.prefix + "*")
	for _, path := range paths {
		var k leases.Kept
		var message []byte
		_, err := fmt.Sscanf(strings.TrimPrefix(path, m.prefix), "%d.%d.%x", &k.Slot, &k.Leaf, &message)
		if err == nil && len(message) == len(k.Message) && k.Leaf < leases.PerSlot {
			k.Message = auction.Hash(message)
			all = append(all, k)
		}
	}
	return all
}

func (m keptLeaves) Add(k leases.Kept) {
	if m.prefix != "" {
		_ = os.WriteFile(m.path(k), nil, 0o600) // memory may lose an entry
	}
}

func (m keptLeaves) Remove(k leases.Kept) { _ = os.Remove(m.path(k)) }

func (m keptLeaves) Swap(old, next leases.Kept) bool {
	return os.Rename(m.path(old), m.path(next)) == nil
}
