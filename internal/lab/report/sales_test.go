package report_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	ht "github.com/tollgate-relay/tollgate/internal/lab/history/historytest"
	"github.com/tollgate-relay/tollgate/internal/lab/report"
)

func TestOnlyTheLackOfAQuorumExcusesAnUnsoldSlot(t *testing.T) {
	refused, served := ht.Ask(ht.Call("a", 500, 600, history.Outcome(auction.Unavailable)), history.Proposer, 0), ht.Ask(ht.Call("a", 500, 600, history.OK), history.Proposer, 30)
	signed := history.Signing{At: ht.At(700), Block: ht.Block(30)}
	sent := func(at int) history.Delivery {
		return history.Delivery{Call: ht.Call("a", at, at+100, history.NoAnswer), Block: ht.Block(30)}
	}
	unsold := report.Sales{Offered: 1, Unsold: []uint64{ht.Slot}, Share: new(0.0), WholeShare: new(0.0), Value: new(0.0)}
	for name, c := range map[string]struct {
		records []history.Record
		want    report.Sales
	}{
		"a lower bid sold": {
			[]history.Record{served, signed, history.Publication{At: ht.At(900), Block: ht.Block(30)}},
			report.Sales{Offered: 1, Sold: 1, Share: new(1.0), WholeShare: new(1.0), Value: new(0.75)},
		},
		"refused":            {[]history.Record{refused}, unsold},
		"one region down":    {[]history.Record{refused, ht.Fault(history.Kill, 0, 5000, "a")}, unsold},
		"two down in turn":   {[]history.Record{refused, ht.Fault(history.Kill, 0, 550, "a"), ht.Fault(history.Kill, 550, 900, "b")}, unsold},
		"two regions down":   {[]history.Record{refused, ht.Fault(history.Kill, 0, 5000, "a", "b")}, report.Sales{NoQuorum: 1, WholeShare: new(0.0)}},
		"not delivered":      {[]history.Record{served, signed, sent(800)}, unsold},
		"the block was late": {[]history.Record{served, signed, sent(6000)}, report.Sales{}},
	} {
		h := &history.History{Run: ht.Healthy().Run}
		h.Add(ht.Bid(ht.Call("a", 0, 150, history.OK), 30), ht.Bid(ht.Call("b", 100, 900, history.NoAnswer), 40))
		h.Add(c.records...)
		require.Equal(t, c.want, report.Build(h).Sales, name)
	}
}

func TestASlotWhoseBidsCameTooLateIsStillReported(t *testing.T) {
	h := &history.History{Run: ht.Healthy().Run}
	h.Add(ht.Bid(ht.Call("a", 400, 550, history.OK), 30), ht.Ask(ht.Call("a", 500, 510, history.NoBid), history.Proposer, 0))
	sales := report.Build(h).Sales
	require.Equal(t, report.Sales{NoBid: []uint64{ht.Slot}, WholeShare: new(0.0)}, sales)
	require.Contains(t, sales.Summary(), "no bid sent in time")
	require.Contains(t, sales.Summary(), "0.00% were sold")
}

func TestNoSlotIsCalledUnsoldForWantOfTheChainsHistory(t *testing.T) {
	h := &history.History{Run: ht.Healthy().Run}
	h.Add(ht.Bid(ht.Call("a", 0, 150, history.OK), 30), ht.Ask(ht.Call("a", 500, 600, history.OK), history.Proposer, 30),
		history.Signing{At: ht.At(700), Block: ht.Block(30)}, history.Delivery{Call: ht.Call("a", 800, 900, history.OK), Block: ht.Block(30)})
	require.Zero(t, report.Build(h).Sales)
	h.Add(ht.Healthy().ChainEvents[0])
	require.NotEmpty(t, report.Build(h).Sales.Unsold)
}
