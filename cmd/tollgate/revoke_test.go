package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

func TestAPlainRevocationIsLaterThanAnyFileThatWasWelcome(t *testing.T) {
	t.Setenv("BUILDER_KEY", "0x"+strings.Repeat("01", 32))
	var latest atomic.Int64
	relay := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		revocation, err := stream.ParseRevocation(body)
		assert.NoError(t, err)
		latest.Store(revocation.Before.Unix())
	}))
	defer relay.Close()
	var command gatewayRevokeCmd
	command.Relay = []string{relay.URL}
	welcome := time.Now().Unix() + trust.MaxClockLead
	require.NoError(t, command.Run(t.Context()))
	require.Greater(t, latest.Load(), welcome)
}
