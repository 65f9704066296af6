package relay

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"
)

// faults are the troubles that a test network can switch on in a running relay.
type faults struct {
	current atomic.Pointer[faultSettings]
}

type faultSettings struct {
	ClockOffsetMs float64 `json:"clock_offset_ms"`
	DiskDelayMs   float64 `json:"disk_delay_ms"`
	DiskFails     bool    `json:"disk_fails"`
}

func milliseconds(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }

func (f *faults) clockOffset() time.Duration {
	if s := f.current.Load(); s != nil {
		return milliseconds(s.ClockOffsetMs)
	}
	return 0
}

// disk runs before each sync.
func (f *faults) disk() error {
	s := f.current.Load()
	if s == nil {
		return nil
	}
	time.Sleep(milliseconds(s.DiskDelayMs))
	if s.DiskFails {
		return fmt.Errorf("injected disk failure: %w", syscall.EIO)
	}
	return nil
}

func (f *faults) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var s faultSettings
	if err := json.NewDecoder(http.MaxBytesReader(w, request.Body, 1024)).Decode(&s); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	f.current.Store(&s)
}
