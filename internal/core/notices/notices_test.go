package notices

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func notice(slot auction.Slot, number int) Notice {
	return Notice{Slot: slot, Record: fmt.Appendf(nil, "%04000d", number)}
}

func TestAPageWithNoMoreLeavesNothingOut(t *testing.T) {
	type reply struct {
		to   *Board
		from roster.RelayID
		page Page
		had  []posting
	}
	var complete, partial int
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		boards := []*Board{NewBoard(1), NewBoard(1), NewBoard(1)}
		var sent []reply
		for step := range 500 {
			a, b := roster.RelayID(random.IntN(3)), roster.RelayID(random.IntN(3))
			switch draw := random.IntN(100); {
			case draw < 2:
				boards[a] = NewBoard(uint32(step + 2))
			case draw < 6:
				boards[a].Forget(auction.Slot(step / 50))
			case draw < 30:
				boards[a].Post(notice(auction.Slot(random.IntN(2)*(step/50+1)), random.IntN(60)))
			case draw < 60:
				sent = append(sent, reply{boards[a], b, boards[b].PageFor(boards[a].Known(b)), append([]posting(nil), boards[b].posted...)})
			case len(sent) > 0: // late, twice or never
				r := sent[max(0, len(sent)-1-random.IntN(4))]
				if r.to.Merge(r.from, r.page); r.page.More {
					partial++
					continue
				}
				complete++
				for _, p := range r.had {
					require.True(t, r.to.has[p.hash] || r.to.isOver(p.Notice), "seed %d, step %d", seed, step)
				}
			}
		}
	}
	require.Greater(t, min(complete, partial), 100)
}

func TestALongListIsNotSentAgain(t *testing.T) {
	ours, theirs := NewBoard(1), NewBoard(2)
	for i := range 100 {
		ours.Post(notice(0, i))
		theirs.Post(notice(0, 99-i))
	}
	pull := func() []Notice {
		page := theirs.PageFor(ours.Known(1))
		ours.Merge(1, page)
		return page.Notices
	}
	theirs.Post(notice(5, 0))
	require.Len(t, pull(), 1, "on first meeting")
	require.Empty(t, pull())
	ours.Post(notice(5, 1))
	require.Empty(t, pull(), "while the asker has more")
	theirs.Post(notice(6, 2))
	theirs.Forget(6)
	require.Len(t, pull(), 1, "while each has more")
	ours.Forget(7)
	require.Len(t, ours.posted, 100)
}

func TestAnObsoleteNoticeLeavesTheBoardAndNoPeerBringsItBack(t *testing.T) {
	aged, behind, restarted := NewBoard(1), NewBoard(2), NewBoard(3)
	lien, mark := Notice{Record: []byte("lien")}, Notice{Record: []byte("mark")}
	aged.Post(lien)
	behind.Post(lien)
	aged.Post(mark)
	restarted.Post(mark)
	aged.Obsolete = func(record []byte) bool { return string(record) == "lien" }
	aged.Sweep()
	news, _ := aged.Merge(2, behind.PageFor(aged.Known(2)))
	require.Empty(t, news)
	require.Empty(t, aged.PageFor(restarted.Known(1)).Notices)
}
