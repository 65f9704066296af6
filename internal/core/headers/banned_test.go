package headers

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

func TestABannedBuildersBidLeavesTheNextBestOnSale(t *testing.T) {
	r := newRelay().at(start).refresh()
	r.store(1, 0)
	banned, query := r.store(2, 0), Query{Key: key.Bare()}
	winner, answered := r.Snapshot().Winner(query, start)
	require.True(t, answered)

	var breach error
	if refusal := (trust.Standing{Blocked: winner.ID == banned.ID}).Serve(winner); refusal != nil {
		breach = fmt.Errorf("the proposer gets no header, though an honest bid is saved: %w", refusal)
	}
	knownbug.Expect(t, "D14", breach)
}
