package auction_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func FuzzBeatenOn(f *testing.F) {
	f.Add(auction.UnneededOn(auction.Hash{0xab}).Detail)
	f.Add("on 0x12")
	f.Fuzz(func(t *testing.T, detail string) {
		if root, named := (&auction.Refusal{Code: auction.Outbid, Detail: detail}).BeatenOn(); named {
			require.Equal(t, strings.ToLower(detail), auction.UnneededOn(root).Detail)
		}
	})
}
