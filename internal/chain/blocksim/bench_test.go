package blocksim

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// BenchmarkCall sets the cost of a 1.5 MB block beside that of copying and sending as many bytes.
func BenchmarkCall(b *testing.B) {
	large := block
	large.Payload = ethtest.NewBid(network, attributes, ethtest.Builder(0), auction.Wei(1)).Submit(ethtest.NewBody(eth.Fulu, 1, 270_000, 9)).Payload
	request, err := encodeRequest(large)
	require.NoError(b, err)
	text, err := io.ReadAll(request.open())
	require.NoError(b, err)
	ready := textBody(string(text))

	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		drain(r.Body)
		_, _ = io.WriteString(w, `{"jsonrpc":"2.0","id":1,"result":null}`)
	}))
	b.Cleanup(node.Close)
	s := New(slog.Default(), node.URL)
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"copy", func() error { drain(ready.open()); return nil }},
		{"encode", func() error { r, err := encodeRequest(large); drain(r.open()); return err }},
		{"send", func() error { return s.call(b.Context(), node.URL, ready) }},
		{"encode+send", func() error { return s.Validate(b.Context(), large) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, step.run())
			}
		})
	}
}

func drain(r io.Reader) {
	_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{r}, make([]byte, 64<<10))
}
