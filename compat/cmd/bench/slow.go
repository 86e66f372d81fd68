package main

import (
	"os"
	"syscall"
	"time"
)

// slowDown lets a process run for only 10 ms in every 40, until it ends.
func slowDown(pid int) {
	// It cannot fail on Unix. The handle names this process even once its number is another's.
	process, _ := os.FindProcess(pid)
	for process.Signal(syscall.SIGSTOP) == nil {
		time.Sleep(30 * time.Millisecond)
		_ = process.Signal(syscall.SIGCONT)
		time.Sleep(10 * time.Millisecond)
	}
}
