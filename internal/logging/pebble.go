package logging

import (
	"context"
	"fmt"
	"log/slog"
)

// Pebble is a logger for a Pebble database.
type Pebble struct {
	Log *slog.Logger
	// ErrorsAt is the level for Pebble's errors.
	ErrorsAt slog.Level
}

func (p Pebble) Infof(format string, args ...any) { p.Log.Debug(fmt.Sprintf(format, args...)) }

func (p Pebble) Errorf(format string, args ...any) {
	p.Log.Log(context.Background(), p.ErrorsAt, fmt.Sprintf(format, args...))
}

func (p Pebble) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
