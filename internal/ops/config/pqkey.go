package config

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// PQKey is the file of the on-chain builder's post-quantum key. Its tree is in a second file beside it.
//
// The file fixes all that the key's proof of possession signs: the chain, the builder and the public key.
// So every copy of it, however old, signs the same message at that proof's leaf, and no counter can be rewound.
type PQKey struct {
	Format  int       `toml:"format" comment:"Keep this file secret, and do not edit it. From Izar on, whoever has it can bid away the builder's stake."`
	Seed    Key32     `toml:"seed"`
	Height  int       `toml:"height"`
	ChainID uint64    `toml:"chain_id"`
	Builder PublicKey `toml:"builder"`
	// Public is zero until the tree is finished.
	Public xmss.PublicKey `toml:"public_key"`
	Check  Key32          `toml:"check"`

	path string
}

// CreatePQKey draws a fresh seed, which no break of the builder's BLS key reveals.
func CreatePQKey(path string, height int, chainID uint64, builder PublicKey) (*PQKey, error) {
	k := &PQKey{Format: 1, Height: height, ChainID: chainID, Builder: builder, path: path}
	rand.Read(k.Seed[:])
	if _, err := k.Tree(); err != nil {
		return nil, err
	}
	k.Check = k.check()
	return k, tomlfile.Create(path, k, 0o600)
}

// WritePQKey writes the files of a finished key.
func WritePQKey(path string, tree *xmss.Tree, chainID uint64, builder PublicKey) error {
	seed, height := tree.Origin()
	return (&PQKey{Format: 1, Seed: Key32(seed), Height: height, ChainID: chainID, Builder: builder, path: path}).Save(tree)
}

// LoadPQKey reads a key that may be unfinished.
func LoadPQKey(path string) (*PQKey, error) {
	k := &PQKey{path: path}
	f, err := readSecret(path, k, "tollgate builder-pq-key")
	if err != nil {
		return nil, err
	}
	f.Require(k.Format == 1, "format", "missing, or of a later release: this one reads format 1")
	f.Require(k.Format != 1 || k.Check == k.check(), "check",
		"the file was edited or damaged: restore it from a copy. For another chain or builder, make another key")
	return k, f.Err()
}

// LoadFinishedPQKey reads a key, and makes sure that it can sign.
func LoadFinishedPQKey(path string) (*PQKey, *xmss.Tree, error) {
	k, err := LoadPQKey(path)
	if err != nil {
		return nil, nil, err
	}
	tree, err := k.Tree()
	if err != nil {
		return nil, nil, err
	}
	switch public, grown := tree.PublicKey(); {
	case k.Public == xmss.PublicKey{}:
		return nil, nil, fmt.Errorf("the key in %s is not finished: run `tollgate builder-pq-key` again", path)
	case !grown || public != k.Public:
		return nil, nil, fmt.Errorf("%s is missing or is not the key's whole tree: copy it from where the key was made", k.TreePath())
	}
	return k, tree, nil
}

// TreePath names the file that has the work done so far.
func (k *PQKey) TreePath() string { return k.Beside(".tree") }

// Beside names a file that belongs to the key.
func (k *PQKey) Beside(suffix string) string { return strings.TrimSuffix(k.path, ".toml") + suffix }

// Tree reads as much of the tree as was saved.
func (k *PQKey) Tree() (*xmss.Tree, error) {
	saved, err := os.ReadFile(k.TreePath())
	if errors.Is(err, fs.ErrNotExist) {
		return xmss.NewTree(xmss.Seed(k.Seed), k.Height, nil)
	} else if err != nil {
		return nil, err
	}
	roots := saved[:max(0, len(saved)-sha256.Size)]
	if !bytes.Equal(saved, k.sealed(roots)) {
		return nil, fmt.Errorf("%s is damaged or is another key's: restore it from a copy, or move it away and run `tollgate builder-pq-key`", k.TreePath())
	}
	return xmss.NewTree(xmss.Seed(k.Seed), k.Height, roots)
}

// Save keeps the work done so far, and fixes the public key once there is one.
func (k *PQKey) Save(tree *xmss.Tree) error {
	public, grown := tree.PublicKey()
	if grown && k.Public != (xmss.PublicKey{}) && k.Public != public {
		return fmt.Errorf("the tree came out differently this time, so a machine computed wrongly: delete %s, and build it on another", k.TreePath())
	}
	if err := replaceFile(k.TreePath(), k.sealed(tree.Roots())); err != nil || !grown || k.Public == public {
		return err
	}
	k.Public = public
	k.Check = k.check()
	text, err := toml.Marshal(k)
	if err != nil {
		return err
	}
	return replaceFile(k.path, text)
}

func (k *PQKey) check() Key32 {
	return k.sum(fmt.Appendf(nil, "key %d %d %x %s", k.Height, k.ChainID, k.Builder[:], k.Public))
}

// sealed lets only the seed's holder write a tree. A forged one would make the same leaves sign under another root.
func (k *PQKey) sealed(roots []byte) []byte {
	seal := k.sum(append(fmt.Appendf(nil, "tree %d ", k.Height), roots...))
	return slices.Concat(roots, seal[:])
}

func (k *PQKey) sum(message []byte) Key32 {
	mac := hmac.New(sha256.New, k.Seed[:])
	mac.Write(message)
	return Key32(mac.Sum(nil))
}

func replaceFile(path string, content []byte) error {
	// Replacing a link would copy the secret off the volume on which its owner keeps it.
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	dir := filepath.Dir(path)
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(dir)); err != nil {
		return err
	}
	return kv.SyncDir(vfs.Default, dir)
}
