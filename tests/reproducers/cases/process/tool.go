// Asks about what lies outside its namespaces, as a site's tools do: tool PID [ready]. With "ready"
// it repeats that beside a stream of signals, until there is a file "stop". It prints each answer once.
package main

import (
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"
)

func owners(name string) string {
	var status syscall.Stat_t
	if err := syscall.Stat(name, &status); err != nil {
		return err.Error()
	}
	return fmt.Sprintf("%d:%d", status.Uid, status.Gid)
}

func ask(pid int) string {
	process, _ := os.FindProcess(pid)
	defer process.Release()
	groups, _ := os.Getgroups()
	return fmt.Sprint("lives: ", process.Signal(syscall.Signal(0)) == nil, ", given: ", syscall.Chown("record", -1, 100),
		", record: ", owners("record"), ", link: ", owners("../case/link"), ", groups: ", groups)
}

func main() {
	pid, _ := strconv.Atoi(os.Args[1])
	answer := ask(pid)
	fmt.Println(answer)
	if len(os.Args) == 2 {
		return
	}
	signal.Notify(make(chan os.Signal, 1), syscall.SIGUSR1)
	go func() {
		for range time.Tick(time.Millisecond) {
			syscall.Kill(os.Getpid(), syscall.SIGUSR1)
		}
	}()
	os.WriteFile("ready", nil, 0o644)
	for over := false; !over; time.Sleep(time.Millisecond) {
		over = syscall.Access("stop", 0) == nil
		if next := ask(pid); next != answer {
			answer = next
			fmt.Println(answer)
		}
	}
}
