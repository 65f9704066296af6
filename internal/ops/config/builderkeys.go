package config

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
)

// BuilderKeysFolder is the default of builder_keys.
const BuilderKeysFolder = "builder-keys"

// BuilderKeys are the on-chain builders' keys that a relay holds, by the key under which a roster names each builder.
// Holding one changes nothing: a slot's roster says which builder signs. It is never modified once made.
type BuilderKeys struct {
	BLS map[PublicKey]*eth.SecretKey
	PQ  map[PublicKey]FinishedPQKey
}

// FinishedPQKey can sign.
type FinishedPQKey struct {
	*PQKey
	Grown *xmss.Tree
}

// Holding returns the keys of a relay that has only these.
func Holding(keys ...*eth.SecretKey) BuilderKeys {
	held := BuilderKeys{BLS: map[PublicKey]*eth.SecretKey{}, PQ: map[PublicKey]FinishedPQKey{}}
	for _, key := range keys {
		held.BLS[PublicKey(key.Public())] = key
	}
	return held
}

// With adds newer keys. None is dropped, since a bid that is out may still need its envelope.
func (k BuilderKeys) With(newer BuilderKeys) BuilderKeys {
	all := Holding()
	for _, part := range []BuilderKeys{k, newer} {
		maps.Copy(all.BLS, part.BLS)
		maps.Copy(all.PQ, part.PQ)
	}
	return all
}

// Of returns the key of a policy's builder, or says why the relay cannot act as that.
func (k BuilderKeys) Of(p *Policy) (*eth.SecretKey, error) {
	if p.OnChainBuilder == nil {
		return nil, errNoBuilder
	} else if key := k.BLS[p.OnChainBuilder.Key]; key != nil {
		return key, nil
	} else if len(k.BLS) == 0 {
		return nil, errors.New("builder_key_file is not set, and the folder builder_keys has no key")
	}
	return nil, fmt.Errorf("the keys that the relay holds are not the roster's: put that of builder %#x in the folder builder_keys", p.OnChainBuilder.Key[:])
}

// LoadAllBuilderKeys fails only for a file that the settings name. One in the folder is left out.
func (r *Relay) LoadAllBuilderKeys() (_ BuilderKeys, leftOut, err error) {
	named := Holding()
	if r.BuilderKeyFile != "" {
		err = named.loadBLS(r.BuilderKeyFile)
	}
	if r.BuilderPQKeyFile != "" {
		err = errors.Join(err, named.loadPQ(r.BuilderPQKeyFile))
	}
	inFolder, leftOut := LoadBuilderKeys(r.BuilderKeys)
	return named.With(inFolder), leftOut, err
}

// LoadBuilderKeys reads the keys of either kind in a folder, which need not exist.
// It returns the sound ones even with an error, so that a half-copied spare stops no relay.
func LoadBuilderKeys(folder string) (BuilderKeys, error) {
	k := Holding()
	entries, failed := os.ReadDir(folder)
	if errors.Is(failed, fs.ErrNotExist) {
		return k, nil
	}
	for _, entry := range entries {
		path := filepath.Join(folder, entry.Name())
		if filepath.Ext(path) != ".toml" {
			continue
		}
		text, err := os.ReadFile(path)
		if err == nil && bytes.Contains(text, []byte("seed")) {
			err = k.loadPQ(path)
		} else if err == nil {
			err = k.loadBLS(path)
		}
		failed = errors.Join(failed, err)
	}
	return k, failed
}

func (k BuilderKeys) loadBLS(path string) error {
	key, err := LoadBuilderKey(path)
	if err == nil {
		k.BLS[PublicKey(key.Public())] = key
	}
	return err
}

func (k BuilderKeys) loadPQ(path string) error {
	key, tree, err := LoadFinishedPQKey(path)
	if err != nil {
		return err
	}
	if other, held := k.PQ[key.Builder]; held && other.Public != key.Public {
		return fmt.Errorf("%s and %s are different post-quantum keys for one builder: keep only the one that it has registered", other.path, path)
	}
	k.PQ[key.Builder] = FinishedPQKey{key, tree}
	return nil
}
