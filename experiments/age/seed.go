package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

const firstSlot = 1024

func seedOf(voter int) string { return filepath.Join(*dir, fmt.Sprint("seed-", voter)) }

// seed puts each bid on a bare quorum: voter 0, and one half of the others. They share the packs by hard links.
func seed() error {
	var halves, others errgroup.Group
	for half := range 2 {
		halves.Go(func() error { return write(1 + half) })
	}
	if err := halves.Wait(); err != nil {
		return err
	}
	others.Go(func() error { return replay(0, 1, 2) })
	for voter := 3; voter < *regions; voter++ {
		others.Go(func() error { return replay(voter, 2-voter%2) })
	}
	return others.Wait()
}

func write(voter int) error {
	disk, err := store.Open(seedOf(voter), store.Options{})
	if err != nil {
		return err
	}
	model, err := realBid()
	builder := storetest.NewBuilder(rand.Uint64())
	for slot := auction.Slot(firstSlot); err == nil && slot < firstSlot+auction.Slot(*slots); slot++ {
		copies, pieces := make([]store.Copy, *bids/2), builder.Pieces(*pieces, 500)
		for i := range copies {
			pieces = builder.Replace(pieces, len(pieces)/10)
			b := builder.Block(slot, pieces)
			b.Bid.Header = model.Header[:min(*headerBytes, len(model.Header))]
			copies[i] = store.Copy{Record: store.Record{Bid: b.Bid, ReceivedAt: time.Now()}, Payload: b.Payload}
		}
		err = disk.Import(copies)
	}
	return errors.Join(err, disk.Close())
}

// realBid has a header of which the ledger can make a row.
func realBid() (*auction.Bid, error) {
	chain := ethtest.Network(eth.Fulu, time.Unix(1_700_000_000, 0), 12*time.Second)
	attributes := ethtest.Attributes(chain, firstSlot, ethtest.Hash("parent", 1), 1)
	sent := ethtest.NewBid(chain, attributes, ethtest.Builder(0), auction.Wei(1)).Submit(ethtest.NewBody(eth.Fulu, 1, 200, 0))
	return eth.NewValidator(chain).Validate(sent.Trace, sent.Payload, attributes, ethtest.Registration(chain, 1, chain.GenesisTime))
}

// replay gives a voter others' packs as open ones, which its store then indexes.
func replay(voter int, sources ...int) error {
	open, _ := store.PackFolders(seedOf(voter))
	err := os.MkdirAll(open, 0o700)
	for _, source := range sources {
		packs, _ := filepath.Glob(seedOf(source) + "/packs/*/*")
		for _, pack := range packs {
			_, id, _ := strings.Cut(filepath.Base(pack), "-")
			err = errors.Join(err, os.Link(pack, filepath.Join(open, id)))
		}
	}
	disk, failed := store.Open(seedOf(voter), store.Options{})
	if failed != nil {
		return failed
	}
	return errors.Join(err, disk.Close())
}

// install replaces the bids in a relay's folder with a voter's seed.
func install(voter int, bids string) error {
	err := errors.Join(os.RemoveAll(bids+"/index"), os.RemoveAll(bids+"/packs"))
	index, _ := filepath.Glob(seedOf(voter) + "/index/*")
	packs, _ := filepath.Glob(seedOf(voter) + "/packs/*/*")
	for _, from := range append(index, packs...) {
		to := bids + strings.TrimPrefix(from, seedOf(voter))
		if err = errors.Join(err, os.MkdirAll(filepath.Dir(to), 0o700)); strings.HasSuffix(from, ".sst") || strings.HasSuffix(from, ".pack") {
			err = errors.Join(err, os.Link(from, to))
			continue
		}
		data, unread := os.ReadFile(from)
		err = errors.Join(err, unread, os.WriteFile(to, data, 0o600))
	}
	return err
}
