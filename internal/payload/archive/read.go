package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

const (
	maxReads      = 8
	volumesAtOnce = 16
	maxFindings   = 64
	// contentsMemory bounds the volumes' rows that are remembered.
	contentsMemory = 8 << 20
)

// Reader finds bids in an archive. It is safe for concurrent use.
type Reader struct {
	shelf   Shelf
	network [32]byte
	// reads and searching hold a place for each that is under way.
	reads, searching chan struct{}
	// searches joins the repeats of a peer's question.
	searches singleflight.Group
	found    *lru.Cache[auction.Ref, []hit]

	mu         sync.Mutex
	contents   map[string]store.Contents
	remembered int
}

// NewReader reads one chain's bids.
func NewReader(shelf Shelf, network [32]byte) *Reader {
	return &Reader{
		shelf: shelf, network: network, reads: make(chan struct{}, maxReads), searching: make(chan struct{}, maxReads),
		found: lru.NewCache[auction.Ref, []hit](maxFindings), contents: map[string]store.Contents{},
	}
}

type hit struct {
	store.Shelved
	in object
}

// Find returns the bids for a block. Unless it could read all that the archive has of the slot, they come with an error.
func (r *Reader) Find(slot auction.Slot, blockHash auction.Hash) (bids []*auction.Bid, err error) {
	hits, err := r.search(slot, blockHash)
	for _, h := range hits {
		if !slices.ContainsFunc(bids, func(bid *auction.Bid) bool { return bid.ID == h.Bid().ID }) {
			bids = append(bids, h.Bid())
		}
	}
	return bids, err
}

// Get returns a bid from the first volume whose copy matches its root.
func (r *Reader) Get(ref auction.Ref) (*auction.Bid, payload.Payload, error) {
	hits, failed := r.copiesOf(ref)
	for _, h := range hits {
		if h.Bid().Ref() != ref {
			continue
		}
		p, err := within(context.Background(), callLimit, r.reads, func(ctx context.Context) (payload.Payload, error) { return h.Payload(h.in.reader(ctx)) })
		if err == nil {
			return h.Bid(), p, nil
		} else if failed = fmt.Errorf("%s: %w", h.in.name, err); errors.Is(err, context.DeadlineExceeded) {
			break
		}
	}
	return nil, nil, cmp.Or(failed, store.ErrNotFound)
}

func (r *Reader) search(slot auction.Slot, blockHash auction.Hash) ([]hit, error) {
	folder := folderOf(r.network, slot)
	hits, err, _ := r.searches.Do(folder+blockHash.String(), func() (any, error) {
		hits, err := within(context.Background(), callLimit, r.searching, func(ctx context.Context) ([]hit, error) { return r.searchFolder(ctx, folder, blockHash) })
		for _, h := range hits {
			if err == nil {
				r.found.Add(h.Bid().Ref(), hits)
			}
		}
		return hits, err
	})
	return hits.([]hit), err
}

// copiesOf spares a Get the search that the Find before it has made.
func (r *Reader) copiesOf(ref auction.Ref) ([]hit, error) {
	defer r.found.Remove(ref)
	if hits, known := r.found.Get(ref); known {
		return hits, nil
	}
	return r.search(ref.Slot, ref.BlockHash)
}

func (r *Reader) searchFolder(ctx context.Context, folder string, blockHash auction.Hash) ([]hit, error) {
	sizes, err := r.shelf.List(ctx, folder)
	if err != nil {
		return nil, err
	}
	var volumes errgroup.Group
	volumes.SetLimit(volumesAtOnce)
	hits := make([][]hit, len(sizes))
	for i, name := range slices.Sorted(maps.Keys(sizes)) {
		if !strings.HasSuffix(name, store.VolumeSuffix) {
			continue
		}
		volumes.Go(func() error {
			in := object{r.shelf, folder + name, sizes[name]}
			contents, unreadable := r.contentsOf(ctx, in)
			found, err := contents.Find(in.reader(ctx), blockHash)
			for _, shelved := range found {
				hits[i] = append(hits[i], hit{shelved, in})
			}
			if err := cmp.Or(unreadable, err); err != nil {
				return fmt.Errorf("%s: %w", in.name, err)
			}
			return nil
		})
	}
	err = volumes.Wait()
	return slices.Concat(hits...), err
}

func (r *Reader) contentsOf(ctx context.Context, volume object) (store.Contents, error) {
	r.mu.Lock()
	contents, known := r.contents[volume.name]
	r.mu.Unlock()
	if known {
		return contents, nil
	}
	contents, err := store.ReadContents(volume.reader(ctx), volume.size)
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.remembered > contentsMemory {
		r.contents, r.remembered = map[string]store.Contents{}, 0
	}
	r.contents[volume.name], r.remembered = contents, r.remembered+len(volume.name)+len(contents)
	return contents, nil
}
