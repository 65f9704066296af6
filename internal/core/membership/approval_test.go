package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

func TestAnApprovalKeepsItsLengthWhenSlotsAreShortened(t *testing.T) {
	var forks []auction.Retiming
	l := start(t, Config{Installed: fileOf(1), Node: node.Config{Retimings: func() []auction.Retiming { return forks }}})
	l.Step(node.Time{}, Installed{fileOf(2)})
	l.Step(node.Time{}, Approved{Roster: 2, For: 100 * time.Second})
	forks = []auction.Retiming{{From: 10, Length: time.Second / 2}}
	for age, stands := range map[time.Duration]bool{99 * time.Second: true, 102 * time.Second: false} {
		l.now.Wall = age
		require.Equal(t, stands, l.approves(fileOf(2)), age)
	}
}
