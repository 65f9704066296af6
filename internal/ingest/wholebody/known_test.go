package wholebody

import (
	"errors"
	"testing"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

func TestAnUnreadBidIsNotToldThatItIsBelowTheFloor(t *testing.T) {
	var breach error
	if Reword(web.ErrorReply{Reason: auction.NotNeeded, BeatenOn: "0x01"}).Message == BelowFloor {
		breach = errors.New("its message is that of outbid, though it may be on another root")
	}
	knownbug.Expect(t, "C7", breach)
}
