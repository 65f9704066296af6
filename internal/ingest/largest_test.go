package ingest_test

import (
	"bytes"
	"net/http"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/testbuild"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func TestAStrangersLargestBodyFitsBesideItsInflater(t *testing.T) {
	if testbuild.Race() {
		t.Skip("the race detector cannot parse 42 MiB within the time that a body has")
	}
	text := smallBid(0, 100).JSON()
	for extra := range 2 {
		backend, _ := saving()
		padded := slices.Insert(slices.Clone(text), bytes.LastIndexByte(text, '}'), bytes.Repeat([]byte{' '}, wholebody.MaxJSONBytes-len(text)+extra)...)
		reply := serve(t, backend, ingest.Limits{}).Post(t, blocksPath, webtest.Headers{"Content-Type": webtest.JSONType, "Content-Encoding": "zstd"}, zstd.EncodeTo(nil, padded))
		if extra == 0 {
			require.Equal(t, http.StatusOK, reply.Status)
		} else {
			reply.RequireRefusal(t, http.StatusRequestEntityTooLarge, auction.TooLarge)
		}
	}
}
