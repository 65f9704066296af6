package config

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

func TestTermsIgnoreTheOrderOfLists(t *testing.T) {
	terms := func(urls ...string) Terms {
		return NewTerms(&Roster{
			Name: "coop", Version: 2, Relays: []Member{{Name: "ada"}}, Builders: []Builder{{Name: "acme"}},
			CloseAt: &tomlfile.Duration{Duration: time.Second}, OnChainBuilder: &OnChainBuilder{URLs: urls},
		}, 0)
	}
	require.Equal(t, terms("a", "b"), terms("b", "a"))
	require.Subset(t, terms("a"), Terms{"close_at": "1s", "retention": "for ever", "on_chain_builder.urls": "[a]"})
	require.NotContains(t, terms(), "version")
	require.NotContains(t, terms(), "builders")
}
