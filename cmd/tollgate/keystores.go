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
	"strings"

	keystorev4 "github.com/wealdtech/go-eth2-wallet-encryptor-keystorev4"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

// keystoresAtOnce bounds the memory, since scrypt takes 256 MB for each.
const keystoresAtOnce = 8

// openKeystores opens all of them or none, so that a pool does not take some of its validators for all.
func openKeystores(places []string, passwordFile string) ([]*eth.SecretKey, error) {
	password, err := readText(passwordFile)
	if err != nil {
		return nil, err
	}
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
			} else if keys[i], err = openKeystore(path, strings.TrimRight(password, "\r\n")); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
	}
	return keys, group.Wait()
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
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	var store struct {
		Version int
		Crypto  map[string]any
	}
	if json.Unmarshal([]byte(text), &store) != nil || store.Version != 4 || store.Crypto == nil {
		return nil, errors.New("this is no validator's keystore, which is JSON of version 4")
	}
	secret, err := keystorev4.New().Decrypt(store.Crypto, password)
	if err != nil {
		return nil, fmt.Errorf("the password is wrong, or the keystore is damaged (%w)", err)
	}
	return builder.ParseSecretKey("0x" + hex.EncodeToString(secret))
}
