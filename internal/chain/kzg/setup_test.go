package kzg

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheLibraryLoadsAtTheStartUnlessItIsLeftToTheFirstCheck(t *testing.T) {
	defer func(usual *loader) { library = usual }(library)
	for setting, atStart := range map[string]bool{"": true, "1": false} {
		t.Setenv(OnDemand, setting)
		synctest.Test(t, func(t *testing.T) {
			library = newLoader(func() {})
			Load()
			time.Sleep(2 * idlePatience)
			require.Equal(t, atStart, Ready())
			require.NoError(t, library.await(t.Context()))
		})
	}
}
