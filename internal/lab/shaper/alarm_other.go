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

// each calls ring whenever the alarm rings, until it is closed.
func (a *alarm) each(ring func()) {
	for {
		select {
		case <-a.timer.C:
			ring()
		case <-a.closed:
			return
		}
	}
}

func (a *alarm) close() error {
	close(a.closed)
	return nil
}
