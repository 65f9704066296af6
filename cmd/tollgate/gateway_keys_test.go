package main

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

func TestTwoKeyFilesNeverShareADate(t *testing.T) {
	t.Setenv(builderKeyVariable, "0x0000000000000000000000000000000000000000000000000000000000000001")
	synctest.Test(t, func(t *testing.T) {
		authorize := func() time.Time {
			command := gatewayAuthorizeCmd{KeyFile: filepath.Join(t.TempDir(), "key.toml")}
			require.NoError(t, command.Run(t.Context()))
			made, err := config.LoadGatewayKey(command.KeyFile)
			require.NoError(t, err)
			return made.Authorization.Issued
		}
		require.True(t, authorize().Before(authorize()))
	})
}
