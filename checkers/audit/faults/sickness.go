package faults

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"meridian/checkers/audit/pb"
)

// These strike while a is sick and gives up its leads. They need one region.
var sickness = []episode{
	{"sick", func(s *scene) { s.whileSick(func() { s.othersServe(0, 6, s.a) }) }},
	{"sick-killed", func(s *scene) { s.whileSick(func() { s.kill(s.a); s.pause(0, 2); s.start(s.a) }) }},
	{"sick-heir-old", func(s *scene) {
		s.backUp(s.b)
		s.whileSick(func() { s.pause(0, 1); s.kill(s.b); s.forget(s.b); s.start(s.b); s.pause(2, 2) })
	}},
	{"sick-heir-stopped", func(s *scene) {
		s.whileSick(func() { s.signal(s.b, syscall.SIGSTOP); s.pause(0.3, 2); s.signal(s.b, syscall.SIGCONT); s.pause(1, 1) })
	}},
	{"sick-wrong-clock", func(s *scene) { s.whileSick(s.jumps) }},
	{"sick-one-way", func(s *scene) { s.whileSick(s.tangle) }},
	// A delay makes a node sick even if starving never would, so these have none.
	{"starved", func(s *scene) { s.besideLoops(3+s.random.IntN(8), func() { s.othersServe(starvedFor, 11, s.a) }) }},
	{"starved-badly", func(s *scene) {
		s.besideLoops(25+s.random.IntN(36), func() {
			await(starvedFor+answerTime, s.a.Name+" to say that it is sick", func() bool {
				return s.node(s.a).Status(false).GetSickBecause() != ""
			})
			s.othersServe(time.Second, 7, s.a)
		})
	}},
	{"starved-struck", func(s *scene) {
		strikes := []func(){s.jumps, s.tangle, func() { s.kill(s.a); s.pause(0, 2); s.start(s.a) }}
		s.besideLoops(5+s.random.IntN(21), func() { s.pause(0.5, 3); strikes[s.random.IntN(len(strikes))]() })
	}},
}

// promises.md: a starved node costs nothing after this long.
const starvedFor = 5 * time.Second

// whileSick starves and delays a, and strikes as soon as it hands over a lead, which it must.
// Afterwards every group must be home or on loan.
func (s *scene) whileSick(strike func()) {
	status := func() *pb.NodeStatus { return s.node(s.a).Status(false) }
	s.awaitLead()
	before := status().GetCounters()["handovers"]
	s.besideLoops(5, func() {
		s.fault(s.a, "delay", "30ms")
		await(8*time.Second, s.a.Name+" to fall sick and hand over a lead", func() bool {
			now := status()
			return now.GetSickBecause() != "" && now.GetCounters()["handovers"] > before
		})
		strike()
	})
}

// An earlier episode may have left a on probation, with nothing to hand over.
func (s *scene) awaitLead() {
	await(90*time.Second, s.a.Name+" to lead", func() bool {
		now := s.node(s.a).Status(false)
		return now.GetSickBecause() == "" && now.GetGroupsLed() > 0
	})
}

// besideLoops has a, which leads, share one core with busy loops for as long as meanwhile takes.
func (s *scene) besideLoops(busyLoops int, meanwhile func()) {
	s.awaitLead()
	func() {
		defer s.starve(busyLoops, s.a.Pid)()
		meanwhile()
	}()
	await(recovery, s.a.Name+" to answer", func() bool { return s.node(s.a).Status(false) != nil })
	s.fault(s.a, "heal")
	s.toAll(s.masters, "heal")
	s.meridian("status", "--wait", "settled", "--timeout-s", "90")
}

func await(limit time.Duration, what string, isSo func() bool) {
	for began := time.Now(); !isSo(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > limit {
			must(fmt.Errorf("waited %v for %s", limit, what))
		}
	}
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
