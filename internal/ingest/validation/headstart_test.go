package validation

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/payload/delta"
)

func TestADeltaIsExpandedBeforeItsRestHasCome(t *testing.T) {
	var coder delta.Coder
	earlier, plain, other := withList(0, 0), withList(0, 20), withList(0, 40)
	coder.Code(7, earlier.Payload)
	coded, otherCoded := coder.Code(7, plain.Payload), coder.Code(7, other.Payload)
	for name, c := range map[string]struct {
		sourcesOf       int // a builder
		uploaded, whole payload.Payload
		early           bool
	}{
		"with its own sources":        {0, coded, plain.Payload, true},
		"never with a rival's":        {1, coded, plain.Payload, false},
		"in vain if another one ends": {0, otherCoded, other.Payload, true},
	} {
		inGloas(t, func(t *testing.T, w *world) {
			w.Payloads.Use(func(table *courier.Courier) {
				table.Complete(7, withList(c.sourcesOf, 0).Trace.Builder, earlier.Payload)
			})
			h := w.newHeadStart(Job{Validate: admission.Validate{Launched: true}, Offer: &ingest.Offer{Trace: plain.Trace, Authenticated: true}}, true)
			for _, piece := range coded[:coded.FrontPieces()+1] {
				for _, sent := range earlier.Payload {
					if sent.Name == piece.Name {
						piece.Data = nil
					}
				}
				h.take(piece)
			}
			synctest.Wait()
			require.Equal(t, c.early, len(h.made) == 1, name)
			whole, err := h.finish(c.uploaded)
			require.NoError(t, err, name)
			require.Equal(t, c.whole, whole, name)
		})
	}
}
