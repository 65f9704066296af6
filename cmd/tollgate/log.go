package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/tollgate-relay/tollgate/internal/ops/logging"
)

// lastLinesWait bounds how long a log that nobody reads can put off an exit.
const lastLinesWait = time.Second

var stderr = logging.NewQueue(os.Stderr)

// serverLog returns a log whose reader can neither stall nor kill the process. Libraries' lines go there too.
func serverLog(level slog.Level) *slog.Logger {
	signal.Ignore(syscall.SIGPIPE)
	log := slog.New(slog.NewJSONHandler(stderr, &slog.HandlerOptions{Level: level}))
	slog.SetDefault(log)
	slog.SetLogLoggerLevel(slog.LevelError)
	return log
}

func flushLog() {
	ctx, cancel := context.WithTimeout(context.Background(), lastLinesWait)
	defer cancel()
	stderr.Flush(ctx)
}
