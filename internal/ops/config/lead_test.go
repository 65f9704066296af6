package config_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

func TestALeadIsWholeMillisecondsWithinASlot(t *testing.T) {
	var lead config.Lead
	require.NoError(t, lead.UnmarshalText([]byte("1.5s")))
	require.Equal(t, 1500*time.Millisecond, config.Builder{FirmBefore: lead}.Terms().FirmBefore)
	for _, bad := range []string{"0s", "-1s", "13s", "1500us", "1000"} {
		require.Error(t, lead.UnmarshalText([]byte(bad)), bad)
	}
}
