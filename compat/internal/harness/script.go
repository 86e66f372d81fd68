package harness

import (
	"context"
	"log"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

// T is the part of testing.T that the harness needs. Script provides it to programs that are not tests.
type T interface {
	Cleanup(func())
	Context() context.Context
	Errorf(format string, args ...any)
	FailNow()
	Failed() bool
	Fatal(args ...any)
	Helper()
	Logf(format string, args ...any)
	TempDir() string
}

// Script runs body and then its cleanups. If body fails or the program is interrupted,
// the cleanups still run, and the program then exits with an error.
func Script(body func(T)) {
	ctx, cancel := context.WithCancel(context.Background())
	s := &script{ctx: ctx, cancel: cancel}
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, syscall.SIGINT, syscall.SIGTERM)
	defer signal.Stop(interrupts)
	go func() { s.Fatal(<-interrupts) }()
	body(s)
	s.finish()
}

type script struct {
	ctx    context.Context
	cancel context.CancelFunc
	failed atomic.Bool

	mutex    sync.Mutex
	cleanups []func()
}

func (s *script) Context() context.Context        { return s.ctx }
func (s *script) Failed() bool                    { return s.failed.Load() }
func (s *script) Helper()                         {}
func (s *script) Logf(format string, args ...any) { log.Printf(format, args...) }

func (s *script) Errorf(format string, args ...any) {
	s.failed.Store(true)
	log.Printf(format, args...)
}

func (s *script) Fatal(args ...any) {
	log.Print(args...)
	s.FailNow()
}

func (s *script) FailNow() {
	s.failed.Store(true)
	s.finish()
}

func (s *script) Cleanup(cleanup func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cleanups = append(s.cleanups, cleanup)
}

func (s *script) TempDir() string {
	dir, err := os.MkdirTemp("", "tidemark-")
	if err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

// finish holds the lock throughout, so a second failure waits here while the first one cleans up and exits.
func (s *script) finish() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cancel()
	for _, cleanup := range slices.Backward(s.cleanups) {
		cleanup()
	}
	s.cleanups = nil
	if s.Failed() {
		os.Exit(1)
	}
}
