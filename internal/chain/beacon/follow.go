package beacon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/feeds"
)

// silentSlots without payload attributes mean that a node is of no use. A whole
// number would drop the stream just as the first event after a missed slot arrives.
const silentSlots = 2.5

// headersPatience is how long most nodes take at worst to open a stream.
const headersPatience = 50 * time.Millisecond

var (
	errSilent  = errors.New("it sends no payload attributes")
	errStalled = errors.New("it has stalled")
)

func isOld(head, now auction.Slot) bool { return head+1 < now }

// isStalled tells a node that has stopped from one that goes on announcing auctions through missed slots.
func (f *feed) isStalled(now auction.Slot) bool {
	return f.HeadSlot() > 0 && isOld(f.HeadSlot(), now) && f.Latest() < now
}

// WhySilent explains why a node that answers sends no payload attributes, from its head and the slot in progress.
func WhySilent(head, now auction.Slot) error {
	if isOld(head, now) {
		return fmt.Errorf("%w, and has stalled at slot %d", errSilent, head)
	}
	return fmt.Errorf("%w, although it follows the chain: a relay's node needs "+
		"--always-prepare-payload (Lighthouse), --prepare-all-payloads (Prysm), --emitPayloadAttributes (Lodestar), "+
		"--Xfork-choice-updated-always-send-payload-attributes (Teku) or the AlwaysPrepareExecutionPayload feature (Grandine). "+
		"Nimbus has no such flag: it announces only its own validators' slots, so list another client in its place", errSilent)
}

// Follow reports each change in what the nodes say, until ctx ends. Calls to
// report come one at a time and in order, and may use the Client, except for CatchUp.
func (c *Client) Follow(ctx context.Context, report func(auction.FeedView)) {
	var reporting sync.Mutex
	var last auction.FeedView
	reportChange := func() {
		reporting.Lock()
		defer reporting.Unlock()
		c.mu.Lock()
		view := c.set.View()
		c.mu.Unlock()
		if !reflect.DeepEqual(view, last) {
			last = view
			report(view)
		}
	}

	var followers sync.WaitGroup
	defer followers.Wait()
	for _, f := range c.feeds {
		follower := &follower{Client: c, feed: f, reportChange: reportChange}
		followers.Go(func() { follower.keepListening(ctx) })
		followers.Go(func() { follower.keepFillingIn(ctx) })
		followers.Go(func() { keepTrying(ctx, f.unsure, follower.confirmPayloads) })
		followers.Go(func() { keepTrying(ctx, f.denied, follower.borrowAncestors) })
		followers.Go(func() { keepTrying(ctx, f.missed, follower.recallAuction) })
		followers.Go(func() { follower.keepDuties(ctx) })
		followers.Go(func() { follower.keepSchedule(ctx) })
		followers.Go(func() { follower.keepCheckingFitness(ctx) })
		if len(c.feeds) > 1 {
			followers.Go(func() { follower.keepProbing(ctx) })
		}
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.changed:
			reportChange()
		}
	}
}

// follower keeps one feed up to date.
type follower struct {
	*Client
	feed         *feed
	reportChange func()
}

func (f *follower) update(change func()) {
	f.mu.Lock()
	f.feed.SetClock(f.network.SlotAt(time.Now()))
	f.feed.Unvouching = f.feed.node.neverVouches()
	change()
	f.mu.Unlock()
	f.changed.Raise()
	f.feed.wakeLookUps()
}

func (f *follower) keepListening(ctx context.Context) {
	defer f.feed.node.http.CloseIdleConnections()
	// A node that took the connection and then let us down must prove itself
	// with an auction before it counts as connected again.
	trusted := true
	for ctx.Err() == nil {
		err := f.listen(ctx, trusted)
		_, wrongFork := errors.AsType[*auction.Refusal](err)
		trusted = !errors.Is(err, errSilent) && !wrongFork
		wait.For(ctx, retryDelay)
	}
}

func (f *follower) markLost(err error) {
	if errors.Is(err, errSilent) {
		err = WhySilent(f.feed.HeadSlot(), f.network.SlotAt(time.Now()))
	}
	if f.feed.problem != err.Error() {
		f.logger.Error("cannot follow a beacon node", "node", f.feed.node.name, "error", err)
	}
	f.feed.Connected, f.feed.problem = false, err.Error()
}

// untilSilent returns a context that ends, with a cause, once heard has not been called for silentSlots.
// A relay that wakes from a pause first reads what its stream has brought meanwhile, since the silence may have been its own.
func (c *Client) untilSilent(ctx context.Context, cause error) (_ context.Context, heard, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	silence := time.Duration(silentSlots * float64(c.network.SlotDuration))
	var socket atomic.Pointer[eventSocket]
	var heardAt atomic.Int64 // since started
	started := time.Now()
	allowed := func() time.Duration { return silence + max(0, time.Until(c.network.GenesisTime)) }
	watchdog := time.AfterFunc(allowed(), func() {
		if s := socket.Load(); s != nil {
			s.awaitHandled()
		}
		if time.Since(started)-time.Duration(heardAt.Load()) >= silence {
			cancel(cause)
		}
	})
	heard = func() {
		heardAt.Store(int64(time.Since(started)))
		watchdog.Reset(allowed())
	}
	stop = func() {
		watchdog.Stop()
		cancel(nil)
		socket.Load().release()
	}
	return withSocket(ctx, func(s *eventSocket) {
		if s != nil { // or it is a look-up's
			socket.Swap(s).release()
		}
	}), heard, stop
}

// listen reads one event stream to its end.
func (f *follower) listen(following context.Context, trusted bool) (err error) {
	ctx, heard, stop := f.untilSilent(following, errSilent)
	var placing sync.WaitGroup
	defer placing.Wait()
	defer stop()
	defer func() {
		if following.Err() == nil {
			f.update(func() {
				trusted = false // or a head that comes now would connect it again
				f.markLost(err)
			})
			f.reportChange() // before the release, for CatchUp
		}
		f.feed.socket.Load().release()
	}()

	stream, err := f.subscribe(ctx, trusted)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer stream.Close()
	// The head is read after the stream has opened, so that no change falls between, and beside it, so that no event waits.
	connect := func() {
		if trusted && !f.feed.AwaitsHead() {
			f.markConnected()
		}
	}
	stopPlacing := func() {}
	afterGap := func() {
		stopPlacing() // or a head from before the gap would count
		asking, cancel := context.WithCancel(ctx)
		stopPlacing = cancel
		f.update(func() { f.feed.reopen(f.network.SlotAt(time.Now())) })
		placing.Go(func() { f.placeHead(asking, connect) })
	}
	afterGap()
	err = readEvents(stream, func(topic string, data []byte) (err error) {
		if topic == droppedTopic { // the newest events follow, and no node repeats them on a new stream
			f.logger.Warn("a beacon node has dropped some events", "node", f.feed.node.name)
			afterGap()
			f.reportChange()
			return nil
		}
		f.update(func() {
			switch err = f.feed.apply(f.network, topic, data); {
			case errors.Is(err, errWrongTimestamp):
				f.logger.Warn("ignoring a beacon node's payload attributes", "node", f.feed.node.name, "error", err)
				err = nil
			case err != nil:
				err = fmt.Errorf("%s event: %w", topic, err)
				return
			case topic == "payload_attributes":
				heard()
				trusted = true
			}
			connect()
		})
		f.reportChange() // before the next read, for CatchUp
		return err
	})
	return cmp.Or(context.Cause(ctx), err)
}

// placeHead asks for the head until the node or an event has given it, and then calls placed under the lock.
func (f *follower) placeHead(ctx context.Context, placed func()) {
	for pause, awaited := time.Duration(0), true; awaited && wait.For(ctx, pause); pause = retryDelay {
		head, err := f.feed.node.placeOf(ctx, f.network, "head")
		f.update(func() {
			switch awaited = f.feed.AwaitsHead() && ctx.Err() == nil; {
			case awaited && err == nil:
				f.feed.Placed(head)
				awaited = false
				placed()
			case awaited:
				f.feed.problem = err.Error()
			}
		})
	}
}

func (f *follower) markConnected() {
	if !f.feed.Connected {
		f.logger.Info("following a beacon node", "node", f.feed.node.name)
		f.feed.dutiesDue.Raise()
	}
	f.feed.Connected, f.feed.problem = true, ""
}

// subscribe follows the head by polling until the stream has opened, since Lodestar answers only with its first event.
func (f *follower) subscribe(ctx context.Context, trusted bool) (io.ReadCloser, error) {
	if err := f.feed.node.checkValidates(ctx); err != nil {
		return nil, err
	}
	if err := f.checkFit(ctx); err != nil {
		return nil, err
	}
	polling, stop := context.WithCancel(ctx)
	var poller sync.WaitGroup
	defer poller.Wait()
	defer stop()
	poller.Go(func() { f.pollHead(polling, trusted) })
	stream, _, err := f.feed.node.openEvents(withSocket(ctx, func(s *eventSocket) { f.feed.socket.Swap(s).release() }), eventsPath)
	if err == nil || hasStatus(err, http.StatusBadRequest) {
		f.feed.node.losesQueries.Store(err != nil)
	}
	return stream, err
}

// checkFit notes whether the node is on our chain and in sync.
func (f *follower) checkFit(ctx context.Context) error {
	err := f.refreshSchedule(ctx)
	if err == nil {
		err = f.feed.node.checkSynced(ctx)
	}
	f.update(func() {
		if f.feed.unfit != nil && err == nil {
			f.feed.dutiesDue.Raise()
		}
		f.feed.unfit, f.feed.rebranched = err, true
	})
	return err
}

func (f *follower) pollHead(ctx context.Context, trusted bool) {
	var last feeds.Header
	for pause := headersPatience; wait.For(ctx, pause); pause = retryDelay {
		asking, cancel := context.WithTimeout(ctx, time.Second)
		head, err := f.feed.node.placeOf(asking, f.network, "head")
		cancel()
		switch {
		case ctx.Err() != nil:
		case err != nil:
			last = feeds.Header{}
			f.update(func() { f.feed.Connected, f.feed.problem = false, err.Error() })
		case head != last:
			last = head
			f.update(func() {
				if f.feed.Joined(head, f.network.SlotAt(time.Now())); trusted {
					f.markConnected()
				}
			})
		}
	}
}
