package faults

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// These check what callers and other programs are promised of time.
var claims = []episode{
	{"seen-ahead", func(s *scene) {
		s.cluster.Seen.Ahead.Store(true)
		defer s.cluster.Seen.Ahead.Store(false)
		s.pause(2, 2)
		s.jumps()
	}},
	{"seen-three-frozen", (*scene).seenThreeFrozen},
	{"clockbound", (*scene).clockbound},
}

func (s *scene) together(members []*member, kind ...string) {
	var orders errgroup.Group
	for _, m := range members {
		orders.Go(func() error { return s.command(append([]string{"fault", m.Name}, kind...)...).Run() })
	}
	must(orders.Wait())
}

// seenThreeFrozen is beyond the assumptions, and needs six nodes. Three wake behind what the others have confirmed,
// and hear only each other. Their times may miss true time, but callers that say what they have seen must stay in order.
func (s *scene) seenThreeFrozen() {
	const length = 5 * time.Second
	s.castNeighbours()
	frozen := []*member{s.a, s.b, s.c}
	rest := slices.DeleteFunc(slices.Clone(s.nodes), func(m *member) bool { return slices.Contains(frozen, m) })
	s.cluster.Seen.Told.Store(true)
	defer s.cluster.Seen.Told.Store(false)
	start := s.cluster.Now()
	s.pause(2, 2)
	for _, m := range frozen {
		s.cut(m, rest, rest)
	}
	s.together(frozen, "freeze", length.String())
	s.pause(3.5, 3.5)
	for _, master := range s.masters {
		s.signal(master, syscall.SIGSTOP)
	}
	s.pause(4, 4)
	for _, master := range s.masters {
		s.signal(master, syscall.SIGCONT)
	}
	s.reconnect(frozen...)
	s.pause(1, 1)
	s.paysAgain()
	s.cluster.NoteStep(start, -2*length)
}

// The start of ClockBound's shared memory, from its PROTOCOL.md of version 2.
type segment struct {
	Magic               uint64
	Size                uint32
	Version, Generation uint16
	AsOf, VoidAfter     unix.Timespec
	Bound, Disruption   int64
	DriftPPB, Status    uint32
}

// clockbound steps the sources off the system clock, so that a bound which is too narrow shows. The bound
// must hold the sources' time, which the ledger's does not follow.
func (s *scene) clockbound() {
	const step = 50 * time.Millisecond
	path := filepath.Join(filepath.Dir(s.cluster.Path), "clockbound")
	publisher := s.command("clockbound", "--path", path, "--slew-ppm", "1000")
	must(publisher.Start())
	defer func() { _, _ = publisher.Process.Kill(), publisher.Wait() }()
	read := func() (it segment) {
		bytes, _ := os.ReadFile(path)
		_, _ = binary.Decode(bytes, binary.NativeEndian, &it)
		return it
	}
	watch := func(length time.Duration) (known uint64) {
		for began := time.Now(); time.Since(began) < length; time.Sleep(time.Millisecond) {
			var now unix.Timespec
			it := read()
			must(unix.ClockGettime(unix.CLOCK_MONOTONIC_COARSE, &now))
			if it != read() || it.Generation%2 == 1 || it.Status == 0 || now.Nano() > it.VoidAfter.Nano() {
				continue
			}
			known++
			bound := time.Duration(it.Bound + (now.Nano()-it.AsOf.Nano())*int64(it.DriftPPB)/1e9)
			before, sources, after := time.Now(), time.Unix(0, s.cluster.Now()).Add(step), time.Now()
			if least, most := sources.Sub(after), sources.Sub(before); bound < max(least, -most) || bound > max(most, -least)+step {
				s.cluster.Broken("", "clockbound gave %v for a system clock that is %v off", bound, least)
			}
		}
		s.cluster.NoteReached("bounds read from clockbound", known)
		return known
	}

	start := s.cluster.Now()
	s.together(s.masters, "step", step.String())
	s.pause(3, 3)
	for _, lie := range []string{"-5ms", "-1s", "1s"} {
		s.together(s.masters[:2], "lie", lie)
		if watch(2*time.Second) == 0 {
			s.cluster.Broken("", "clockbound gave no bound beside two liars")
		}
	}
	must(publisher.Process.Kill())
	if watch(6 * time.Second); watch(time.Second) > 0 {
		s.cluster.Broken("", "clockbound's bound is still valid 6 s after its death")
	}
	s.endStep(start)
	s.paysAgain()
}
