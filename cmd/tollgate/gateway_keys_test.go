package main

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/bls"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

func TestAKeyFileNamesTheLastRevocationAndNoDate(t *testing.T) {
	t.Setenv(builderKeyVariable, ethtest.Builder(0).Hex())
	command := gatewayAuthorizeCmd{KeyFile: filepath.Join(t.TempDir(), "key.toml"), After: new(uint32(70))}
	require.NoError(t, command.Run())
	made, err := config.LoadGatewayKey(command.KeyFile)
	require.NoError(t, err)
	require.EqualValues(t, 70, made.Authorization.After)
	require.Zero(t, made.Authorization.Issued)
}

func TestADatedKeyFileStillOpens(t *testing.T) {
	owner, key, path := ethtest.Builder(0), ethtest.Builder(1), filepath.Join(t.TempDir(), "key.toml")
	public := key.Public()
	signature := owner.Sign(sha256.Sum256(binary.LittleEndian.AppendUint64(public[:], 1_800_000_000)), bls.Domain{'T', 'G', 3, 1})
	const layout = "gateway_secret = '%s'\nbuilder = '%s'\nissued = 2027-01-15T08:00:00Z\nsignature = '%#x'\nfirm_bids = false\n"
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, layout, key.Hex(), owner.Public(), signature[:]), 0o600))
	file, err := config.LoadGatewayKey(path)
	require.NoError(t, err)
	require.EqualValues(t, 1_800_000_000, file.Authorization.Issued)
}
