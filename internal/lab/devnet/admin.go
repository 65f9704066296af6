package devnet

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
)

const (
	adminTimeout = 2 * time.Second
	pollInterval = 50 * time.Millisecond
)

// Admin is a client of one relay's admin listener.
type Admin struct {
	name, url string
	client    http.Client

	mu     sync.Mutex
	faults injected
	// inForce is their JSON. A relay that starts is given it, while setFaults may be waiting for that start.
	inForce atomic.Pointer[[]byte]
}

// NewAdmin returns a client of the relay with that name and admin_listen address.
func NewAdmin(name, address string) *Admin {
	return &Admin{name: name, url: "http://" + address, client: http.Client{Transport: &http.Transport{DisableCompression: true}, Timeout: adminTimeout}}
}

// status is the part of /status that the devnet reads.
type status struct {
	Ready    bool `json:"ready"`
	Counters struct {
		GossipPackets    uint64 `json:"gossip_packets_sent"`
		CrossRegionBytes uint64 `json:"cross_region_bytes_sent"`
		Replicated       uint64 `json:"launches"`
	} `json:"counters"`
	Roster struct {
		Version uint32   `json:"version"`
		From    uint64   `json:"from_slot"`
		Voters  []string `json:"voters"`
	} `json:"roster"`
	Level           membership.Levels `json:"level"`
	PeakMemoryBytes uint64            `json:"peak_memory_bytes"`
	CPUSeconds      float64           `json:"cpu_seconds"`
	Goroutines      int               `json:"goroutines"`
	OpenFiles       int               `json:"open_files"`
	Sessions        int               `json:"sessions"`
	RepairPending   int               `json:"repair_pending"`
	Stake           onchain.Stake     `json:"stake"`
}

// injected is the body of PUT /faults.
type injected struct {
	ClockOffsetMs int64 `json:"clock_offset_ms"`
	DiskDelayMs   int64 `json:"disk_delay_ms"`
	DiskFails     bool  `json:"disk_fails"`
}

func (a *Admin) status(ctx context.Context) (s status, err error) {
	body, err := a.call(ctx, http.MethodGet, "/status", nil)
	if err == nil {
		err = json.Unmarshal(body, &s)
	}
	return s, err
}

// awaitReady waits until the relay can serve.
func (a *Admin) awaitReady(ctx context.Context) error {
	return retry(ctx, func() error {
		_, err := a.call(ctx, http.MethodGet, "/readyz", nil)
		return err
	})
}

// setFaults changes the relay's injected faults, waiting for it if it is down or frozen.
func (a *Admin) setFaults(ctx context.Context, change func(*injected)) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	change(&a.faults)
	body, err := json.Marshal(a.faults)
	if err != nil {
		return err
	}
	a.inForce.Store(&body)
	return retry(ctx, func() error {
		_, err := a.call(ctx, http.MethodPut, "/faults", body)
		return err
	})
}

// faultsEnv returns what has a relay start with its faults.
func (a *Admin) faultsEnv() []string {
	if body := a.inForce.Load(); body != nil {
		return []string{"TOLLGATE_FAULTS=" + string(*body)}
	}
	return nil
}

func (a *Admin) call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, a.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept", string(metricsFormat)+", */*;q=0.1")
	response, err := a.client.Do(request)
	if err != nil {
		return nil, fmt.Errorf("relay %s: %w", a.name, err)
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("relay %s answered %s with %s: %s", a.name, path, response.Status, bytes.TrimSpace(answer))
	}
	return answer, err
}

// retry calls try until it succeeds. If ctx ends first, it returns the last
// error that was not just ctx ending.
func retry(ctx context.Context, try func() error) error {
	var last error
	for {
		err := try()
		if err == nil {
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if !wait.For(ctx, pollInterval) {
			return last
		}
	}
}
