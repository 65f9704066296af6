//go:build !linux

package shaper

import "time"

type alarm struct {
	timer  *time.Timer
	closed chan struct{}
}

func newAlarm() (*alarm, error) { return &alarm{time.NewTimer(0), make(chan struct{})}, nil }

// set replaces any earlier setting.
func (a *alarm) set(wait time.Duration) { a.timer.Reset(wait) }

// wait returns true when the alarm rings, and false once it is closed.
func (a *alarm) wait() bool {
	select {
	case <-a.timer.C:
		return true
	case <-a.closed:
		return false
	}
}

func (a *alarm) close() error {
	close(a.closed)
	return nil
}
