package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

func TestEveryOfferEndsOnceWhateverTheOrderOfEvents(t *testing.T) {
	for seed := range uint64(200) {
		r, dice := newRelay(), rand.New(rand.NewPCG(seed, 0))
		var keys []auction.Key
		for n := range byte(12) {
			keys = append(keys, auction.Key{Slot: auction.Slot(1 + n/2), Parent: auction.Hash{n % 3}, Attributes: auction.Hash{1 + n}})
		}
		var running, launched []host.RequestID
		finish := func(request host.RequestID, refusal *auction.Refusal) {
			is := func(other host.RequestID) bool { return other == request }
			running, launched = slices.DeleteFunc(running, is), slices.DeleteFunc(launched, is)
			upload := r.uploadOf(request, dice.IntN(2)*5_000_000)
			upload.Bid.Key = r.Place(r.offered[request].Key, auction.Hash{}, nil)
			r.step(func() { r.Validated(request, upload, refusal, ms) })
		}
		collect := func() {
			for _, job := range r.jobs {
				if running = append(running, job.Request); job.Launched {
					launched = append(launched, job.Request)
				}
			}
			r.jobs = nil
		}
		for step := range 600 {
			key, builder, wei := keys[step/75+dice.IntN(4)], byte(dice.IntN(2)), uint64(step+dice.IntN(50))
			switch action := dice.IntN(20); {
			case action < 7:
				address := fmt.Sprint(dice.IntN(3))
				from := []Offer{listed(builder), inListedName(address, builder), unlisted(address, builder)}[dice.IntN(3)]
				from.Key = key.Bare()
				r.offer(from, wei)
			case action < 10 && len(running) > 0:
				finish(running[dice.IntN(len(running))], []*auction.Refusal{nil, nil, corrupt}[dice.IntN(3)])
			case action < 13 && len(launched) > 0:
				r.stage(launched[0])
				launched = launched[1:]
			case action == 13:
				r.step(func() { r.config.Window.Open(auction.Opening{Key: key}); r.Forget() })
			case action == 14:
				r.step(func() { r.Stored(&auction.Bid{Key: key, Rank: rank(wei-min(wei, 30), builder)}) })
			case action == 15:
				r.hear(1, []message.Message{&message.Loan{Open: true}, &message.Grant{Key: key, Granted: true}, &message.Grant{Key: key, Doubted: &auction.PublicKey{builder}}}[dice.IntN(3)])
			case action == 16:
				r.bar = rank(wei*uint64(builder), 0)
			default:
				r.wait(time.Duration(dice.IntN(100)) * ms)
			}
			collect()
		}
		r.wait(waitLimit)
		for collect(); len(running) > 0; collect() {
			finish(running[0], nil)
		}
		r.wait(waitLimit)
		require.Len(t, r.offered, len(r.refusals)+len(r.started), "seed %d", seed)
		require.Zero(t, r.byRank.Len()+len(r.uploading), "seed %d", seed)
		for _, sender := range r.accounts {
			require.False(t, sender.offers > 0 || sender.staged > 0 || sender.uploading || sender.place != nil, "seed %d: %+v", seed, sender)
		}
	}
}
