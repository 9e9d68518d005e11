package faults

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// These strike while a is sick and lends its groups. They need one region, and several groups for each lane.
var lending = []episode{
	{"lend", func(s *scene) { s.whileLending(func() { s.pause(3, 3) }) }},
	{"lend-lender-killed", func(s *scene) { s.whileLending(func() { s.kill(s.a); s.pause(0, 2); s.start(s.a) }) }},
	{"lend-borrower-old", func(s *scene) {
		s.backUp(s.b)
		s.whileLending(func() { s.pause(0, 1); s.kill(s.b); s.forget(s.b); s.start(s.b); s.pause(2, 2) })
	}},
	{"lend-borrower-stopped", func(s *scene) {
		s.whileLending(func() { s.signal(s.b, syscall.SIGSTOP); s.pause(0.3, 2); s.signal(s.b, syscall.SIGCONT); s.pause(1, 1) })
	}},
	{"lend-wrong-clock", func(s *scene) { s.whileLending(s.jumps) }},
	{"lend-one-way", func(s *scene) { s.whileLending(s.tangle) }},
}

// whileLending starves and delays a, and strikes as soon as it lends a group, or after 8 s if it does not.
// Afterwards every group must be home or on loan.
func (s *scene) whileLending(strike func()) {
	s.meridian("status", "--wait", "settled", "--timeout-s", "90")
	lent := func() uint64 { return s.node(s.a).Status(false).GetCounters()["fell_sick"] }
	before := lent()
	func() {
		defer s.starve(5, s.a.Pid)()
		s.fault(s.a, "delay", "30ms")
		for began := time.Now(); lent() <= before && time.Since(began) < 8*time.Second; {
			time.Sleep(5 * time.Millisecond)
		}
		if lent() <= before {
			log.Print("  nothing was lent")
		}
		strike()
	}()
	s.fault(s.a, "heal")
	s.toAll(s.masters, "heal")
	s.meridian("status", "--wait", "settled", "--timeout-s", "90")
}

// starve confines processes to one core, which they share with some busy loops.
func (s *scene) starve(busyLoops int, pids ...int) (relieve func()) {
	var all, one unix.CPUSet
	must(unix.SchedGetaffinity(pids[0], &all))
	for one.Count() == 0 {
		if cpu := s.random.IntN(1024); all.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	confine := func(cpus *unix.CPUSet) {
		for _, pid := range pids {
			// The process may have been killed.
			threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
			for _, thread := range threads {
				id, _ := strconv.Atoi(thread.Name())
				_ = unix.SchedSetaffinity(id, cpus)
			}
		}
	}
	confine(&one)
	var loops []*exec.Cmd
	for range busyLoops {
		// It ends with us in any case. A session of its own gets a full share from the scheduler.
		loop := exec.Command("sh", "-c", "while kill -0 $PPID; do :; done")
		loop.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		must(loop.Start())
		must(unix.SchedSetaffinity(loop.Process.Pid, &one))
		loops = append(loops, loop)
	}
	return func() {
		for _, loop := range loops {
			_, _ = loop.Process.Kill(), loop.Wait()
		}
		confine(&all)
	}
}
