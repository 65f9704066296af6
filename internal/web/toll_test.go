package web

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStrangersDecodeBodiesWithinTheirShareAndKeepNobodyOut(t *testing.T) {
	const perChunk, floodFor = time.Millisecond, 2 * time.Second
	pack := func(size int) []byte {
		var packed bytes.Buffer
		packer := gzip.NewWriter(&packed)
		_, err := packer.Write(make([]byte, size))
		require.NoError(t, err)
		require.NoError(t, packer.Close())
		return packed.Bytes()
	}
	bomb, small := pack(30<<20), pack(4*readBytes)
	synctest.Test(t, func(t *testing.T) {
		mux := NewMux(slog.Default())
		mux.unprovedStreams.Cores = 0.5
		var worked atomic.Int64
		post := func(address string, packed []byte) error {
			ctx, cancel := context.WithTimeout(t.Context(), floodFor)
			defer cancel()
			r := httptest.NewRequestWithContext(withConn(ctx, &conn{mux: mux, ctx: t.Context()}), http.MethodPost, "/", bytes.NewReader(packed))
			r.Header.Set("Content-Encoding", "gzip")
			body := NewBody(httptest.NewRecorder(), r, &Limiter{})
			defer body.Release()
			body.Client = ClientAt(address + ":1")
			assert.NoError(t, body.Open(32<<20, 32<<20))
			return body.Stream(ctx, func(plain io.Reader) error {
				for {
					if _, err := io.CopyN(io.Discard, plain, readBytes); err != nil {
						return err
					}
					time.Sleep(perChunk)
					worked.Add(int64(perChunk))
				}
			})
		}
		var flood sync.WaitGroup
		for _, address := range []string{"127.1.0.1", "127.2.0.1", "127.3.0.1", "127.4.0.1", "127.5.0.1", "127.6.0.1", "127.7.0.1", "127.8.0.1"} {
			flood.Go(func() { _ = post(address, bomb) })
		}
		time.Sleep(floodFor / 10)
		start := time.Now()
		require.ErrorIs(t, post("127.9.0.1", small), io.EOF)
		assert.Less(t, time.Since(start), 100*time.Millisecond)
		flood.Wait()
		assert.InDelta(t, floodFor/2, worked.Load(), float64(floodFor/20))
		time.Sleep(time.Second)
	})
}
