package relay

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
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

// faultsVariable has the faults that a relay starts with, so that a restart lifts none.
const faultsVariable = "TOLLGATE_FAULTS"

func (f *faults) resume() error {
	if text := os.Getenv(faultsVariable); text != "" {
		if err := f.read(strings.NewReader(text)); err != nil {
			return fmt.Errorf("%s: %w", faultsVariable, err)
		}
	}
	return nil
}

func (f *faults) read(from io.Reader) error {
	var s faultSettings
	if err := json.NewDecoder(from).Decode(&s); err != nil {
		return err
	}
	f.current.Store(&s)
	return nil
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
	if err := f.read(http.MaxBytesReader(w, request.Body, 1024)); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
}
