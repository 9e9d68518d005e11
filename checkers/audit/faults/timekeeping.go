package faults

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
)

// These strike at the sources of time, and at the edge of "one wrong machine at a time".
var timekeeping = []episode{
	{"reference-killed", func(s *scene) { s.killReference(false) }},
	{"reference-lost", func(s *scene) { s.killReference(true) }},
	{"reference-frozen", func(s *scene) { s.misleadReference(3, "freeze", "2s") }},
	{"reference-stepped", func(s *scene) {
		s.misleadReference(1, "jump", s.oneOf("-50ms", "-3s", "-3600s"))
		s.misleadReference(1, "jump", s.oneOf("50ms", "3s", "3600s"))
	}},
	{"sources-step", func(s *scene) { s.stepSources(-300 * time.Millisecond); s.stepSources(300 * time.Millisecond) }},
	{"clocks-in-turn", (*scene).clocksInTurn},
}

// activeReference waits until the other two stand by.
func (s *scene) activeReference() (int, *member) {
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(50 * time.Millisecond) {
		s.awaitWhole()
		place, err := s.cluster.ActiveReference()
		ready := err == nil
		for i, reference := range s.references {
			ready = ready && (reference.State == "standby" && i != place || reference.State == "active" && i == place)
		}
		if ready {
			return place, s.references[place]
		}
	}
	panic(failure{fmt.Errorf("there is no active reference with two standbys")})
}

// killReference leaves no time to recover: a fault of one reference's host "stops no payment".
func (s *scene) killReference(losesFile bool) {
	place, active := s.activeReference()
	s.kill(active)
	s.othersServe(0, 6)
	if losesFile {
		file, err := s.cluster.File()
		must(err)
		must(os.Remove(filepath.Join(filepath.Dir(s.cluster.Path), file.References[place].StateFile)))
	}
	s.start(active)
	s.activeReference()
}

func (s *scene) misleadReference(seconds float64, kind ...string) {
	_, active := s.activeReference()
	s.cluster.WhileLineIsWrong(func() {
		s.fault(active, kind...)
		s.pause(seconds, seconds)
		s.fault(active, "heal")
		s.activeReference()
	})
}

// stepSources steps all masters together, and back. Meanwhile either line counts as true time, and
// the rules of order hold as ever.
func (s *scene) stepSources(by time.Duration) {
	// A request from before the step may be stamped after it.
	start := s.cluster.Now() - int64(by.Abs())
	for _, order := range [][]string{{"lie", fmt.Sprintf("%dms", by.Milliseconds())}, {"heal"}} {
		began := time.Now()
		var orders errgroup.Group
		for _, master := range s.masters {
			orders.Go(func() error { return s.command(append([]string{"fault", master.Name}, order...)...).Run() })
		}
		must(orders.Wait())
		log.Printf("  the masters stepped within %v; the promises allow 5s", time.Since(began).Round(time.Millisecond))
		s.pause(2, 2)
	}
	s.cluster.NoteStep(start, by)
}

// clocksInTurn puts a second clock wrong, by the same amount, as soon as the first is right again.
// The promises let off a request that meets both. The audit does not.
func (s *scene) clocksInTurn() {
	for _, kind := range [][]string{{"jump", "-3s"}, {"jump", "3s"}, {"jump", "-200ms"}, {"freeze", "1s"}} {
		for _, node := range []*member{s.a, s.b} {
			s.fault(node, kind...)
			if kind[0] == "freeze" {
				s.pause(1.1, 1.1)
			}
			s.awaitRightClock(node)
		}
	}
}

func (s *scene) awaitRightClock(m *member) {
	const slack = int64(50 * time.Millisecond) // Well below every fault above, and above the time for an answer.
	for began := time.Now(); time.Since(began) < recovery; time.Sleep(2 * time.Millisecond) {
		clock, now := s.node(m).Status(false).GetClock(), s.cluster.Now()
		if clock != nil && now-slack < clock.Earliest && clock.Latest < now+slack {
			return
		}
	}
	must(fmt.Errorf("%s's clock is still wrong after %v", m.Name, recovery))
}
