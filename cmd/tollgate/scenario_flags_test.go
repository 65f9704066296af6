package main

import (
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

func TestADevnetIsInGloasUnlessToldOtherwise(t *testing.T) {
	for fork, args := range map[string][]string{"gloas": {"devnet"}, "fulu": {"devnet", "--scenario", "default"}} {
		var c commands
		_, err := kong.Must(&c).Parse(args)
		require.NoError(t, err)
		s, err := c.Devnet.load()
		require.NoError(t, err)
		require.Equal(t, fork, s.Chain.Fork)
	}
}
