package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
)

// stalledBody adds up the buffers that wait for it.
type stalledBody struct {
	held *atomic.Int64
	end  chan struct{}
}

func (b stalledBody) Read(p []byte) (int, error) {
	b.held.Add(int64(cap(p)))
	<-b.end
	return 0, io.EOF
}

func TestStalledBeatenBodiesHoldLittleMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body := stalledBody{new(atomic.Int64), make(chan struct{})}
		for range 600 {
			go func() { assert.True(t, drain(httptest.NewRequest(http.MethodPost, "/", body))) }()
		}
		synctest.Wait()
		assert.Less(t, body.held.Load(), int64(40<<20))
		close(body.end)
	})
}
