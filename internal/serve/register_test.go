package serve_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/serve"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func TestALongBatchIsAnsweredAndCarriesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		saved, mux := make(chan struct{}), webtest.NewMux()
		serve.New(mux, &fakeBackend{register: func([]eth.Registration) error {
			time.Sleep(70 * time.Second)
			close(saved)
			return nil
		}})
		request := httptest.NewRequest(http.MethodPost, validatorsPath, bytes.NewReader(make([]byte, eth.RegistrationSize)))
		request.Header.Set("Content-Type", "application/octet-stream")
		reply, start := httptest.NewRecorder(), time.Now()
		mux.ServeHTTP(reply, request)
		require.Equal(t, 10*time.Second, time.Since(start))
		require.Equal(t, http.StatusServiceUnavailable, reply.Code)
		require.Contains(t, reply.Body.String(), "still checking")
		<-saved
	})
}

func TestAHugeBodyIsRefusedWithoutBeingDecoded(t *testing.T) {
	const size = 47 << 20
	names := []byte("[{")
	for i := 0; len(names) < size; i++ {
		names = fmt.Appendf(names, `"%x":0,`, i)
	}
	for name, body := range map[string][]byte{
		"nulls":       slices.Concat([]byte("["), bytes.Repeat([]byte("null,"), size/5), []byte("null]")),
		"many names":  append(names, `"":0}]`...),
		"long string": slices.Concat([]byte(`[{"signature":"0x`), bytes.Repeat([]byte("00"), size/2), []byte(`"}]`)),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := eth.ParseRegistrations(body, false)
		runtime.ReadMemStats(&after)
		require.ErrorContains(t, err, "entry 0", name)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(size/4), name)
	}
}

func TestOneRegistrationTooManyIsRefusedInJSON(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		one, err := json.Marshal(ethtest.Registration(network, 0, network.GenesisTime))
		require.NoError(t, err)
		body := slices.Concat([]byte("["), bytes.Repeat(append(one, ','), eth.MaxRegistrations), one, []byte("]"))
		start(t, &fakeBackend{}).Post(t, validatorsPath, webtest.SendJSON, body).RequireRefusal(t, 413, auction.TooLarge)
	})
}

func TestARefusalOfTermsHidesNoRefusedRegistration(t *testing.T) {
	backend := &fakeBackend{register: func([]eth.Registration) error { return auction.Refuse(auction.Unavailable, "entry 0 is not saved") }}
	mux, reply := webtest.NewMux(), httptest.NewRecorder()
	serve.New(mux, backend)
	request := httptest.NewRequest(http.MethodPost, validatorsPath+"?filtering=global", bytes.NewReader(make([]byte, eth.RegistrationSize)))
	request.Header.Set("Content-Type", "application/octet-stream")
	mux.ServeHTTP(reply, request)
	require.Equal(t, http.StatusServiceUnavailable, reply.Code)
	require.Regexp(t, "entry 0 is not saved.*no terms were set", reply.Body.String())
}
