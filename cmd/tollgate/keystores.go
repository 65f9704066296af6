package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"unicode"

	keystorev4 "github.com/wealdtech/go-eth2-wallet-encryptor-keystorev4"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/textfile"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

// keystoresAtOnce bounds the memory, since scrypt takes 256 MB for each.
const keystoresAtOnce = 8

var errPostQuantum = errors.New("a post-quantum keystore cannot sign terms")

// openKeystores opens all of them or none, so that a pool does not take some of its validators for all.
func openKeystores(places []string, passwordFile string) ([]*eth.SecretKey, error) {
	password, err := textfile.Read(passwordFile)
	if err != nil {
		return nil, err
	}
	password = strings.Join(strings.FieldsFunc(password, unicode.IsControl), "") // as EIP-2335 asks; the library strips only codes of one byte
	var paths []string
	for _, place := range places {
		found, err := keystoresIn(place)
		if err != nil {
			return nil, err
		}
		paths = append(paths, found...)
	}
	keys := make([]*eth.SecretKey, len(paths))
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(min(runtime.GOMAXPROCS(0), keystoresAtOnce))
	for i, path := range paths {
		group.Go(func() (err error) {
			if ctx.Err() != nil {
				return nil
			} else if keys[i], err = openKeystore(path, password); err != nil && (!errors.Is(err, errPostQuantum) || slices.Contains(places, path)) {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if keys = slices.DeleteFunc(keys, func(key *eth.SecretKey) bool { return key == nil }); len(keys) == 0 {
		return nil, errPostQuantum
	} else if len(keys) < len(paths) {
		fmt.Fprintf(os.Stderr, "Passed over %d post-quantum keystores.\n", len(paths)-len(keys))
	}
	return keys, nil
}

func keystoresIn(place string) ([]string, error) {
	if info, err := os.Stat(place); err != nil || !info.IsDir() {
		return []string{place}, err
	}
	names, _ := fs.Glob(os.DirFS(place), "keystore*.json") // the pattern is sound
	if len(names) == 0 {
		return nil, fmt.Errorf("%s has no keystore*.json", place)
	}
	for i, name := range names {
		names[i] = filepath.Join(place, name)
	}
	return names, nil
}

func openKeystore(path, password string) (_ *eth.SecretKey, err error) {
	defer func() {
		if recover() != nil { // the library trusts the file's lengths
			err = errors.New("the keystore is damaged")
		}
	}()
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	var store struct {
		Version        int
		Crypto         map[string]any
		Scheme, Pubkey string
	}
	if err = json.Unmarshal([]byte(text), &store); err == nil && store.Version == 5 && store.Scheme == "leanxmss" {
		return nil, errPostQuantum
	} else if err != nil || store.Version != 4 || store.Crypto == nil {
		return nil, errors.New("this is no validator's keystore, which is JSON of version 4")
	}
	secret, err := keystorev4.New().Decrypt(store.Crypto, password)
	if err != nil {
		return nil, fmt.Errorf("the password is wrong, or the keystore is damaged (%w)", err)
	}
	// The checksum leaves out the cipher's iv, so a damaged file can give another key.
	key, err := builder.ParseSecretKey("0x" + hex.EncodeToString(secret))
	if named := strings.TrimPrefix(store.Pubkey, "0x"); err != nil || named != "" && !strings.EqualFold("0x"+named, key.Public().String()) {
		return nil, errors.New("the keystore is damaged: its secret is not that of its pubkey")
	}
	return key, nil
}
