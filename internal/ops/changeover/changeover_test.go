package changeover

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pires/go-proxyproto"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/policy"
)

const slotTime = 12 * time.Second

func oldRelay(up ...int) Status {
	s := Status{Started: true}
	s.Level.Offers = level.Range{Oldest: 6, Newest: 7}
	for i, voters := range up {
		s.Regions = append(s.Regions, Region{Name: string(rune('a' + i)), Voters: 1, VotersUp: voters, Fresh: voters > 0})
	}
	return s
}

// stopsAt begins a job as slot 100 starts, and returns when the relay would stop, by this machine's clock and from then.
func stopsAt(t *testing.T, slot auction.Slot, drain time.Duration, says func(since time.Duration) (Status, error), edits ...func(*Job)) (at time.Duration, err error) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		job := Job{
			Network: &eth.Network{GenesisTime: began.Add(-100 * slotTime), SlotDuration: slotTime, SlotsPerEpoch: 4}, Slot: slot, Drain: drain, Out: io.Discard,
			Fetch:  func(context.Context) (Status, error) { return says(time.Since(began)) },
			Buyers: func(context.Context) ([]auction.Slot, error) { return nil, nil }, SeesCheckpoint: func() bool { return true },
			Roster: func() (*config.Roster, error) { return &config.Roster{}, nil }, Note: func(policy.Note) error { return nil },
		}
		for _, edit := range edits {
			edit(&job)
		}
		err = job.Run(ctx)
		at = time.Since(began) + drain
	})
	return at, err
}

func TestARelayStopsHalfWayThroughASlot(t *testing.T) {
	changed, ahead, stranded := oldRelay(1, 1, 0), oldRelay(1, 1, 1), oldRelay(1, 0, 0)
	changed.Peers, ahead.ClockAhead = []Peer{{Region: "c", Voter: true, Mismatch: "the wire version is 8 there, and 7 here"}}, 3000
	for name, c := range map[string]struct {
		slot        auction.Slot
		drain, want time.Duration
		status      Status
	}{
		"the agreed one":            {103, time.Second, 42 * time.Second, oldRelay(1, 1, 1)},
		"the next, if it is late":   {90, time.Second, 6 * time.Second, oldRelay(1, 1, 1)},
		"however long it drains":    {103, 29 * time.Second, 42 * time.Second, oldRelay(1, 1, 1)},
		"a later one, if it must":   {100, 29 * time.Second, 30 * time.Second, oldRelay(1, 1, 1)},
		"by the voters' clocks":     {103, time.Second, 45 * time.Second, ahead},
		"after another has changed": {103, time.Second, 42 * time.Second, changed},
		"once the old quorum ended": {103, time.Second, 42 * time.Second, stranded},
	} {
		at, err := stopsAt(t, c.slot, c.drain, func(time.Duration) (Status, error) { return c.status, nil })
		require.NoError(t, err, name)
		require.Equal(t, c.want, at, name)
	}
}

func TestNoRelayStopsWhileAVoterRunsNeitherRelease(t *testing.T) {
	for _, peer := range []Peer{{}, {Region: "c", Voter: false, Mismatch: "the wire version is 8 there, and 7 here"}, {Region: "c", Voter: true, Mismatch: "the handshake fails"}} {
		at, err := stopsAt(t, 101, time.Second, func(since time.Duration) (Status, error) {
			s := oldRelay(1, 1, 1)
			if time.Second < since && since < time.Minute {
				s.Regions[2].VotersUp, s.Peers = 0, []Peer{peer}
			}
			return s, nil
		})
		require.NoError(t, err)
		require.Equal(t, 66*time.Second, at)
	}
}

func TestNoRelayStopsWhileTheFilesDifferOnMoney(t *testing.T) {
	for key, want := range map[string]time.Duration{"on_chain_builder.wallet": 66 * time.Second, "close_at": 66 * time.Second, "retention": 18 * time.Second} {
		at, err := stopsAt(t, 101, time.Second, func(since time.Duration) (Status, error) {
			s := oldRelay(1, 1, 1)
			if since < time.Minute {
				s.Peers = []Peer{{Terms: map[string]string{key: "another"}}}
			}
			return s, nil
		})
		require.NoError(t, err)
		require.Equal(t, want, at, key)
	}
}

func TestAVoterNotesJustTheRelaysWhoseFilesItSaw(t *testing.T) {
	dir, s, file := t.TempDir(), oldRelay(1, 1, 1), &config.Roster{}
	for id := range roster.RelayID(20) {
		file.Relays = append(file.Relays, config.Member{ID: id, Name: string(rune('a' + id))})
	}
	s.Voter, s.Peers = true, []Peer{{Name: "b", Terms: map[string]string{"retention": "1h"}}}
	for _, m := range file.Relays[3:] {
		s.Peers = append(s.Peers, Peer{Name: m.Name})
	}
	run := func(dir string) (time.Duration, error) {
		return stopsAt(t, 100, time.Second, func(time.Duration) (Status, error) { return s, nil }, func(j *Job) {
			j.Roster, j.Note = func() (*config.Roster, error) { return file, nil }, func(n policy.Note) error { return n.Save(dir) }
		})
	}
	at, err := run(dir)
	require.NoError(t, err)
	require.Equal(t, 18*time.Second, at, "a roll call of 20 relays takes 6 s")
	require.Equal(t, policy.Note{Policy: file.Policy().Text(), Relays: []roster.RelayID{0, 1, 2}}, policy.ReadNote(dir))

	_, err = run(dir + "/missing")
	require.ErrorContains(t, err, "interrupted", "it waits while it can leave no note")
	file.RequireSimulator = true
	_, err = run(dir)
	require.ErrorContains(t, err, "interrupted", "and while the file is not what the relay has shown")
}

func TestAMomentThatIsMissedIsNotUsed(t *testing.T) {
	at, err := stopsAt(t, 101, time.Second, func(since time.Duration) (Status, error) {
		if time.Second < since && since < 2*slotTime {
			time.Sleep(4 * time.Second)
		}
		return oldRelay(1, 1, 1), nil
	})
	require.NoError(t, err)
	require.Equal(t, 30*time.Second, at)
}

func TestOnlyARunningRelayOfAnEarlierReleaseIsRestarted(t *testing.T) {
	upgraded := oldRelay(1, 1, 1)
	upgraded.Level.Offers = level.Supported()
	for want, s := range map[string]Status{"needs no change-over": upgraded, "still starting": {}, "interrupted": oldRelay(1, 1, 0)} {
		_, err := stopsAt(t, 101, 0, func(time.Duration) (Status, error) { return s, nil })
		require.ErrorContains(t, err, want)
	}
	_, err := stopsAt(t, 101, 0, func(time.Duration) (Status, error) { return Status{}, errors.New("refused") })
	require.ErrorContains(t, err, "start it on the old release")
}

func everySlot() (slots []auction.Slot) {
	for slot := range auction.Slot(1000) {
		slots = append(slots, slot)
	}
	return slots
}

func TestARelayStopsBeforeASlotThatNobodyCanBuy(t *testing.T) {
	voter, follower, stranded := oldRelay(1, 1, 1), oldRelay(1, 1, 1), oldRelay(1, 0, 0)
	voter.Voter, stranded.Voter = true, true
	all := everySlot()
	for name, c := range map[string]struct {
		buyers   []auction.Slot
		unlisted error
		unseen   bool
		status   Status
		// after is the last slot that it delivers, or 0 if it goes on waiting.
		after int
	}{
		"the first such":                {buyers: []auction.Slot{102, 103, 105, 107}, status: voter, after: 103},
		"which needs no checkpoint":     {buyers: []auction.Slot{102, 103, 105}, unseen: true, status: voter, after: 103},
		"at once, if it is the next":    {buyers: []auction.Slot{101, 103}, status: voter, after: 101},
		"after the last that is listed": {buyers: []auction.Slot{102}, unseen: true, status: voter, after: 102},
		"in the next epoch":             {buyers: []auction.Slot{102, 103}, status: voter, after: 103},
		"once its epoch has begun":      {buyers: []auction.Slot{102, 103}, unseen: true, status: voter, after: 104},
		"with nobody registered":        {unseen: true, status: voter, after: 101},
		"or if none is in sight":        {buyers: all, status: voter, after: 101},
		"but then with a checkpoint":    {buyers: all, unseen: true, status: voter},
		"which a follower lacks":        {buyers: all, unseen: true, status: follower, after: 101},
		"not without the duties":        {unlisted: errors.New("503"), status: voter},
		"unless the quorum has changed": {unlisted: errors.New("503"), unseen: true, status: stranded, after: 101},
	} {
		at, err := stopsAt(t, 101, time.Second, func(time.Duration) (Status, error) { return c.status, nil }, func(j *Job) {
			j.Buyers = func(context.Context) ([]auction.Slot, error) { return c.buyers, c.unlisted }
			j.SeesCheckpoint = func() bool { return !c.unseen }
		})
		if c.after == 0 {
			require.ErrorContains(t, err, "interrupted", name)
			continue
		}
		require.NoError(t, err, name)
		require.Equal(t, time.Duration(c.after-100)*slotTime+slotTime/2, at, name)
	}
}

// begun is a voter's status once one of the other two has changed over.
func begun() Status {
	s := oldRelay(1, 1, 0)
	s.Voter, s.Peers = true, []Peer{{Region: "c", Voter: true, Mismatch: "the wire version is 8 there, and 7 here"}}
	return s
}

// Voters with a damaged table are in step, but sell nothing until they hear from relays that have changed over.
func TestAChangeOverThatHasBegunEndsThoughTheRelayGivesNoDuties(t *testing.T) {
	at, err := stopsAt(t, 101, time.Second, func(time.Duration) (Status, error) { return begun(), nil }, func(j *Job) {
		j.Buyers = func(context.Context) ([]auction.Slot, error) { return nil, errors.New("503") }
	})
	require.NoError(t, err)
	require.Equal(t, 4*slotTime+slotTime/2, at)
}

func TestARelayWhosePublicPortIsOutOfReachIsRefusedAtOnce(t *testing.T) {
	at, err := stopsAt(t, 5000, 0, func(time.Duration) (Status, error) { return begun(), nil }, func(j *Job) {
		j.Buyers = func(context.Context) ([]auction.Slot, error) { return nil, errUnreachable }
	})
	require.ErrorIs(t, err, errUnreachable)
	require.Zero(t, at)
}

// A voter that has lost its disk is up, but cannot vote until it hears from relays that have changed over.
func TestARelayStopsThoughTheOldQuorumIsUpIfItStaysOutOfStep(t *testing.T) {
	for name, c := range map[string]struct {
		inStep func(since time.Duration) bool
		after  int
	}{
		"for good":         {func(time.Duration) bool { return false }, 104},
		"from later on":    {func(since time.Duration) bool { return since < 3*slotTime }, 106},
		"not now and then": {func(since time.Duration) bool { return since/slotTime%3 == 0 }, 0},
	} {
		at, err := stopsAt(t, 101, time.Second, func(since time.Duration) (Status, error) {
			s := begun()
			s.Regions[1].Fresh = c.inStep(since)
			return s, nil
		}, func(j *Job) {
			j.Buyers, j.SeesCheckpoint = func(context.Context) ([]auction.Slot, error) { return everySlot(), nil }, func() bool { return false }
		})
		if c.after == 0 {
			require.ErrorContains(t, err, "interrupted", name)
			continue
		}
		require.NoError(t, err, name)
		require.Equal(t, time.Duration(c.after-100)*slotTime+slotTime/2, at, name)
	}
}

func TestBuyersAreReadWithOrWithoutTLSOrAProxy(t *testing.T) {
	for _, secure := range []bool{false, true} {
		for trusted, proxied := range map[string]bool{"127.0.0.0/8": true, "10.0.0.0/8": false} {
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				_, _ = io.WriteString(w, `[{"slot":"7","entry":{}},{"slot":"9"}]`)
			}))
			if proxied {
				server.Listener = &proxyproto.Listener{Listener: server.Listener, ConnPolicy: func(proxyproto.ConnPolicyOptions) (proxyproto.Policy, error) { return proxyproto.REQUIRE, nil }}
			}
			map[bool]func(){false: server.Start, true: server.StartTLS}[secure]()
			proxies := []netip.Prefix{netip.MustParsePrefix(trusted)}
			slots, err := Buyers(t.Context(), server.Listener.Addr().String(), secure, proxies)
			server.Close()
			require.NoError(t, err)
			require.Equal(t, []auction.Slot{7, 9}, slots)
		}
	}
}
