package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAGatewaysOwnPauseIsNotARelaysSilence(t *testing.T) {
	const ms = time.Millisecond
	pinged := time.Now()
	s := silence{lookedAt: pinged}
	require.Equal(t, 10*ms, s.look(pinged.Add(10*ms), 10*ms))
	require.Equal(t, 30*ms, s.look(pinged.Add(310*ms), 310*ms))
	require.Equal(t, 40*ms, s.look(pinged.Add(320*ms), 320*ms))
	require.Equal(t, 3*ms, s.look(pinged.Add(330*ms), 3*ms), "a receipt came")
}
