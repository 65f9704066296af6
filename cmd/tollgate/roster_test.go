package main

import (
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
)

func TestABuilderMayBeListedWithSeveralKeys(t *testing.T) {
	var c rosterAssembleCmd
	parser, err := kong.New(&c)
	require.NoError(t, err)
	_, err = parser.Parse([]string{"--builder", "acme=" + ethtest.Builder(0).Public().String(), "--builder", "acme=" + ethtest.Builder(1).Public().String()})
	require.NoError(t, err)
	require.Len(t, c.Builder, 2)
}
