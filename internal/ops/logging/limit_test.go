package logging

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRepeatedWarningsAreHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		log := slog.New(LimitRepeats(slog.NewTextHandler(&out, nil)))
		for i := range 100 {
			log.With("try", i).Warn("again")
			log.Info("routine")
		}
		log.Error("other")
		time.Sleep(repeatEvery)
		log.Warn("again")

		require.Equal(t, repeatBurst+1, strings.Count(out.String(), "again"))
		require.Equal(t, 100, strings.Count(out.String(), "routine"))
		require.Contains(t, out.String(), "other")
		require.Contains(t, out.String(), "msg=again suppressed=95")
	})
}
