package faults

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// These strike at the sources of time, and at the edge of "one wrong machine at a time".
var timekeeping = []episode{
	{"reference-killed", (*scene).killReference},
	{"master-lost", (*scene).loseMaster},
	{"reference-frozen", func(s *scene) { s.misleadReference(3, "freeze", "2s") }},
	{"reference-stepped", func(s *scene) {
		s.misleadReference(1, "jump", s.oneOf("-50ms", "-3s", "-3600s"))
		s.misleadReference(1, "jump", s.oneOf("50ms", "3s", "3600s"))
	}},
	{"sources-step", func(s *scene) { s.stepSources(-300 * time.Millisecond); s.stepSources(300 * time.Millisecond) }},
	{"clocks-in-turn", (*scene).clocksInTurn},
}

// anyReference picks one. The other two outvote it.
func (s *scene) anyReference() *member {
	return s.references[s.random.IntN(len(s.references))]
}

// killReference leaves no time to recover: a fault of one reference's host "stops no payment".
func (s *scene) killReference() {
	reference := s.anyReference()
	s.kill(reference)
	s.othersServe(0, 6)
	s.start(reference)
}

// loseMaster restarts a master without its file. That stops no payment either, and it must serve again by itself.
func (s *scene) loseMaster() {
	master := s.masters[s.random.IntN(len(s.masters))]
	s.kill(master)
	s.othersServe(0, 6)
	must(os.Remove(filepath.Join(filepath.Dir(s.cluster.Path), master.Name+".ceiling")))
	s.start(master)
	s.awaitMasters()
	s.toAll(s.masters, "heal")
	s.awaitEveryMaster("to serve", func(m *member) bool { return m.Serving })
}

func (s *scene) misleadReference(seconds float64, kind ...string) {
	reference := s.anyReference()
	s.fault(reference, kind...)
	s.pause(seconds, seconds)
	s.fault(reference, "heal")
	s.pause(1, 1)
}

func (s *scene) awaitEveryMaster(what string, isSo func(*member) bool) {
	await(time.Minute, "every master "+what, func() bool {
		var status struct{ Masters []*member }
		// It exits with 1 while a group is electing.
		said, _ := s.command("status", "--json").Output()
		return json.Unmarshal(said, &status) == nil && !slices.ContainsFunc(status.Masters, func(m *member) bool { return !isSo(m) })
	})
}

// stepSources steps the sources of all masters together, and back. That stops no payment, and the rules of order hold as ever.
func (s *scene) stepSources(by time.Duration) {
	start := s.cluster.Now()
	s.together(s.masters, "step", by.String())
	s.othersServe(0, 2)
	s.endStep(start)
}

// endStep puts the sources right. The masters have followed the step at 100 ppm only, so however large it was,
// timestamps must have stayed near true time.
func (s *scene) endStep(start int64) {
	const near = 3 * time.Millisecond
	s.together(s.masters, "heal")
	s.pause(2, 2)
	s.awaitEveryMaster("to absorb its offset", func(m *member) bool { return m.Booked == "0" })
	s.pause(1, 1)
	s.cluster.NoteStep(start, near)
	s.cluster.NoteStep(start, -near)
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
