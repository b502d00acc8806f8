package testbed

import (
	"fmt"
	"log/slog"
	"time"
)

// A logWriter puts the simulated time and a name before each line. It is silent once the test has ended.
type logWriter struct {
	*World
	name  string
	muted func() bool
}

func (w logWriter) Write(line []byte) (int, error) {
	if w.T.Context().Err() == nil && (w.muted == nil || !w.muted()) {
		fmt.Fprintf(w.T.Output(), "%8.3f %-9s %s", time.Since(w.began).Seconds(), w.name, line)
	}
	return len(line), nil
}

func (w *World) logf(format string, args ...any) {
	fmt.Fprintf(logWriter{World: w, name: "=="}, format+"\n", args...)
}

func (w *World) logger(name string, muted func() bool) *slog.Logger {
	withoutTime := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return a
	}
	return slog.New(slog.NewTextHandler(logWriter{w, name, muted}, &slog.HandlerOptions{Level: w.plan.Log, ReplaceAttr: withoutTime}))
}
