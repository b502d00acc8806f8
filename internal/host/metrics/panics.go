package metrics

import (
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// CrashOnPanic names an environment variable. While it is set no panic is contained, so that no test can miss one.
const CrashOnPanic = "HOPSCOTCH_CRASH_ON_PANIC"

// Panics reports those that a server survives. A nil one survives none.
type Panics struct {
	count *Count
	log   *slog.Logger
	crash bool
	often rate.Sometimes // A stranger may be able to cause them at will.
}

// Panics returns a role's. Its /healthz warns from the first until a restart.
func (r *Registry) Panics(role string, log *slog.Logger) *Panics {
	return r.panics(role, log, os.Getenv(CrashOnPanic) != "")
}

// ExpectedPanics is Panics for a test that causes one.
func (r *Registry) ExpectedPanics(role string, log *slog.Logger) *Panics {
	return r.panics(role, log, false)
}

func (r *Registry) panics(role string, log *slog.Logger, crash bool) *Panics {
	p := &Panics{
		count: r.Counter(role+"_panics_total", "Requests that met a bug in this program."),
		log:   log, crash: crash, often: rate.Sometimes{Interval: time.Minute},
	}
	r.Warn("panics", func() error {
		if p.count.Value() > 0 {
			return Public("a request has met a bug in this program, and has failed: please report the log's lines about a panic")
		}
		return nil
	})
	return p
}

// Contain must be deferred. It ends a panic, and notes it.
func (p *Panics) Contain() {
	if v := recover(); v != nil {
		p.Note(v)
	}
}

// Note is for a panic that is being recovered in this goroutine.
func (p *Panics) Note(v any) {
	if p == nil || p.crash {
		go panic(fmt.Sprint(v, " at ", callers())) // Package http would recover it here.
		select {}
	}
	p.count.Inc()
	p.often.Do(func() { p.log.Error("a request has caused a panic", "panic", v, "at", callers()) })
}

// callers leaves out the arguments that a usual trace has, since they may hold a client's address.
func callers() string {
	var trace []string
	pcs := make([]uintptr, 32)
	frames := runtime.CallersFrames(pcs[:runtime.Callers(3, pcs)])
	for frame, more := frames.Next(); more; frame, more = frames.Next() {
		trace = append(trace, fmt.Sprintf("%s:%d", frame.Function, frame.Line))
	}
	return strings.Join(trace, " < ")
}
