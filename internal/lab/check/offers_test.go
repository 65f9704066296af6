package check_test

import (
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	ht "github.com/tollgate-relay/tollgate/internal/lab/history/historytest"
)

func streamed(since int, value uint8, flaw string) history.Offer {
	return history.Offer{From: "a", Since: ht.At(since), At: ht.At(300), Key: ht.Key, Served: probe("a", 0, ok, value).Served, Flaw: flaw}
}

func gossiped(value uint8, limit int) history.Offer {
	o := streamed(0, value, "")
	o.Since, o.Gossip = 0, &history.Gossip{Limit: limit}
	return o
}
