package archive_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/pace"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/archive"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

func diskWithSlots(t *testing.T, slots auction.Slot) (disk *store.Store, blocks []storetest.Block) {
	disk, builder := storetest.Open(t, store.Options{}), storetest.NewBuilder(1)
	for slot := range slots {
		blocks = append(blocks, builder.Block(slot))
		require.NoError(t, disk.Put(blocks[slot].Bid, blocks[slot].Payload, time.Now()))
	}
	return disk, blocks
}

// fillForAMinute closes a slot each second of the fake clock, and returns the status at the end.
func fillForAMinute(t *testing.T, disk *store.Store, shelf archive.Shelf) (next auction.Slot, problem string) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	genesis := time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)
	filler := archive.NewFiller(archive.Config{
		Shelf: shelf, Store: disk, Network: network, Pace: pace.New(1e10, nil), Logger: slog.New(slog.DiscardHandler),
		Closed: func() auction.Slot { return auction.Slot(time.Since(genesis) / time.Second) },
	})
	filler.Run(ctx)
	synctest.Wait() // for an upload that was given up
	return filler.Status()
}

type slowUploads struct {
	archive.Shelf
	each time.Duration
}

func (s slowUploads) Put(ctx context.Context, name string, size int64, content io.Reader, md5 []byte) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(s.each):
		return s.Shelf.Put(ctx, name, size, content, md5)
	}
}

func TestAnArchiveThatFallsBehindIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, _ := diskWithSlots(t, 120)
		folder := archive.Folder(t.TempDir())
		_, problem := fillForAMinute(t, disk, slowUploads{folder, 5 * time.Second})
		require.Contains(t, problem, "behind")

		next, problem := fillForAMinute(t, disk, slowUploads{folder, 700 * time.Millisecond})
		require.Less(t, next, auction.Slot(100))
		require.Empty(t, problem, "it is gaining")
	})
}

func TestAHungArchiveIsReportedAndHoldsUpNoStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, _ := diskWithSlots(t, 1)
		mended, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, problem := fillForAMinute(t, disk, hung{until: mended.Done()})
		require.Contains(t, problem, "deadline")
		require.NoError(t, mended.Err())
	})
}

func TestAnotherArchiveIsFilledFromTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, blocks := diskWithSlots(t, 65)
		first := archive.Folder(t.TempDir())
		for _, folder := range []archive.Folder{first, archive.Folder(t.TempDir()), first} {
			next, _ := fillForAMinute(t, disk, folder)
			require.Greater(t, next, auction.Slot(50))
			requireArchived(t, folder, blocks[:min(next, 65)]...)
		}
	})
}

func TestAnArchiveThatIsEmptiedIsFilledAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, blocks := diskWithSlots(t, 20)
		dir := t.TempDir()
		time.AfterFunc(10100*time.Millisecond, func() { _, _ = os.RemoveAll(dir), os.Mkdir(dir, 0o700) })
		fillForAMinute(t, disk, archive.Folder(dir))
		requireArchived(t, archive.Folder(dir), blocks...)
	})
}

func TestABucketWithObjectLockTakesUploads(t *testing.T) {
	digests := make(chan string, 16)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			_, _ = io.Copy(io.Discard, r.Body)
			digests <- r.Header.Get("Content-Md5")
		} else {
			_, _ = io.WriteString(w, "<ListBucketResult/>")
		}
	}))
	t.Cleanup(server.Close)
	bucket, err := archive.NewBucket(server.URL+"/bids", archive.Key{ID: "id", Secret: "secret", Region: "here"})
	require.NoError(t, err)
	newVoter(t, bucket, storetest.NewBuilder(1).Block(7)).await(func(next auction.Slot, _ string) bool { return next > 7 })
	require.NotEmpty(t, <-digests)
}

type noUploads struct{ archive.Shelf }

func (noUploads) Put(context.Context, string, int64, io.Reader, []byte) error {
	return os.ErrPermission
}

func TestAClosedStoreArchivesWhatItMustDelete(t *testing.T) {
	closed := archive.ClosedStore{Shelf: archive.Folder(t.TempDir()), Network: network, Dir: t.TempDir(), Pace: pace.New(1e10, nil)}
	disk, err := store.Open(closed.Dir, store.Options{Reserve: 1})
	require.NoError(t, err)
	builder := storetest.NewBuilder(1)
	shared := builder.Pieces(2, 5000)
	blocks := []storetest.Block{builder.Block(5, shared), builder.Block(5, shared), builder.Block(20)}
	for _, b := range blocks {
		require.NoError(t, errors.Join(disk.Stage(b.Bid, b.Payload, time.Now()), disk.Put(b.Bid, b.Payload, time.Now())))
	}
	require.NoError(t, disk.Close())
	secured, err := closed.Secured(t.Context(), 30)
	require.NoError(t, err)
	require.EqualValues(t, 30, secured)
	requireArchived(t, closed.Shelf, blocks...)
}

func TestAClosedStoreMayDeleteOnlyWhatIsArchived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := archive.Folder(t.TempDir())
		closed, builder := archive.ClosedStore{Shelf: noUploads{folder}, Network: network, Dir: t.TempDir(), Pace: pace.New(1e10, nil)}, storetest.NewBuilder(1)
		disk, err := store.Open(closed.Dir, store.Options{Reserve: 1})
		require.NoError(t, err)
		defer disk.Close()
		securedAfter := func(write func(*auction.Bid, payload.Payload, time.Time) error, slot auction.Slot) auction.Slot {
			b := builder.Block(slot)
			require.NoError(t, write(b.Bid, b.Payload, time.Now()))
			time.Sleep(3 * time.Second)
			secured, _ := closed.Secured(t.Context(), 30)
			return secured
		}
		for slot := range auction.Slot(15) {
			require.EqualValues(t, 5, securedAfter(disk.Put, 5+slot))
		}
		fillForAMinute(t, disk, folder)
		require.EqualValues(t, 30, securedAfter(disk.Stage, 19))
		require.EqualValues(t, 19, securedAfter(disk.Put, 19), "its pack has grown")
		require.EqualValues(t, 6, securedAfter(disk.Put, 6), "it has another pack")
		closed.Shelf = archive.Folder(closed.Dir + "/unmounted")
		require.EqualValues(t, 5, securedAfter(disk.Put, 40))
	})
}

// lateReader is a mount that wakes after its upload has been given up.
type lateReader struct {
	archive.Shelf
	read chan error
}

func (l lateReader) Put(ctx context.Context, _ string, _ int64, content io.Reader, _ []byte) error {
	<-ctx.Done()
	time.Sleep(time.Second)
	n, _ := content.Read(make([]byte, 1))
	if n > 0 {
		l.read <- errors.New("it read a pack that was closed")
	} else {
		l.read <- nil
	}
	return ctx.Err()
}

func TestAnUploadThatWasGivenUpReadsNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, _ := diskWithSlots(t, 1)
		shelf := lateReader{archive.Folder(t.TempDir()), make(chan error, 16)}
		fillForAMinute(t, disk, shelf)
		time.Sleep(2 * time.Second)
		require.NoError(t, <-shelf.read)
	})
}

func TestASlotThatWasPassedWhileEmptyIsArchivedOnceRepairFillsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, late := archive.Folder(t.TempDir()), storetest.NewBuilder(1).Block(10)
		v := newVoter(t, folder)
		v.secure(50)
		v.put(late)
		time.Sleep(5 * time.Second)
		requireArchived(t, folder, late)
	})
}

// lagging shows an object some time after its first upload, in listings and perhaps to readers too.
type lagging struct {
	archive.Shelf
	lag        time.Duration
	toReaders  bool
	uploads    *int
	uploadedAt map[string]time.Time
}

func (l lagging) Put(ctx context.Context, name string, size int64, content io.Reader, md5 []byte) error {
	time.Sleep(10 * time.Millisecond)
	if *l.uploads++; l.uploadedAt[name].IsZero() {
		l.uploadedAt[name] = time.Now()
	}
	return l.Shelf.Put(ctx, name, size, content, md5)
}

func (l lagging) List(ctx context.Context, folder string) (map[string]int64, error) {
	sizes, err := l.Shelf.List(ctx, folder)
	maps.DeleteFunc(sizes, func(name string, _ int64) bool { return time.Since(l.uploadedAt[folder+name]) < l.lag })
	return sizes, err
}

func (l lagging) Read(ctx context.Context, name string, into []byte, offset int64) error {
	if l.toReaders && time.Since(l.uploadedAt[name]) < l.lag {
		return os.ErrNotExist
	}
	return l.Shelf.Read(ctx, name, into, offset)
}

func TestAnArchiveThatShowsObjectsLateIsFilledOnce(t *testing.T) {
	for _, c := range []struct {
		lag        time.Duration
		toReaders  bool
		uploadsDue int
	}{{time.Hour, false, 8}, {1500 * time.Millisecond, true, 8}, {3 * time.Second, true, 9}} {
		synctest.Test(t, func(t *testing.T) {
			disk, blocks := diskWithSlots(t, 8)
			folder := archive.Folder(t.TempDir())
			shelf := lagging{folder, c.lag, c.toReaders, new(int), map[string]time.Time{}}
			fillForAMinute(t, disk, shelf)
			require.Equal(t, c.uploadsDue, *shelf.uploads, "%+v", c)
			requireArchived(t, folder, blocks...)
		})
	}
}

func TestABucketTellsAMissingObjectFromAFailure(t *testing.T) {
	for status, missing := range map[int]bool{http.StatusNotFound: true, http.StatusForbidden: false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		t.Cleanup(server.Close)
		bucket, err := archive.NewBucket(server.URL+"/bids", archive.Key{ID: "id", Secret: "secret", Region: "here"})
		require.NoError(t, err)
		err = bucket.Read(t.Context(), "volume", make([]byte, 1), 0)
		require.Error(t, err)
		require.Equal(t, missing, errors.Is(err, os.ErrNotExist), err)
	}
}
