package faults

import (
	"fmt"
	"slices"
	"syscall"
	"time"
)

// These need a spare node in each region, and `--heal-after-s` of a few seconds.
var healing = []episode{
	{"gone-then-another", func(s *scene) {
		s.castNeighbours()
		s.kill(s.a)
		s.awaitHealed()
		// Without the stand-ins this would stop the groups that the two share.
		s.costsAPause(s.failover(), func() { s.kill(s.b) }, claim{"every shard commits", func(st status) bool { return !st.failed }}, s.a, s.b)
		s.start(s.a, s.b)
		s.standInsGo()
	}},
	{"gone-returns-midway", func(s *scene) { s.kill(s.a); s.awaitStandIn(); s.start(s.a); s.standInsGo() }},
	{"gone-returns-midway-old", func(s *scene) {
		s.backUp(s.a)
		s.pause(1, 2)
		s.kill(s.a)
		s.forget(s.a)
		s.awaitStandIn()
		s.start(s.a)
		s.standInsGo()
	}},
	{"gone-returns-empty", func(s *scene) { s.kill(s.a); s.forget(s.a); s.awaitHealed(); s.start(s.a); s.standInsGo() }},
	{"gone-wakes", func(s *scene) {
		// It wakes as the leader that it was, of groups that have other voters by now.
		s.signal(s.a, syscall.SIGSTOP)
		s.awaitHealed()
		s.signal(s.a, syscall.SIGCONT)
		s.standInsGo()
	}},
	{"gone-replaced-midway", func(s *scene) { s.kill(s.a); s.awaitStandIn(); s.replace(s.a); s.standInsGo() }},
	{"gone-stand-in-rebooted", func(s *scene) {
		s.kill(s.a)
		standIn := s.awaitStandIn()
		s.kill(standIn)
		must(s.dropMark(standIn))
		s.start(standIn)
		s.pause(3, 4)
		s.start(s.a)
		s.standInsGo()
	}},
	{"gone-then-old-disk", func(s *scene) {
		// Once healed, a no longer counts, so b may forget. It wakes believing that a is a voter.
		s.castNeighbours()
		s.backUp(s.b)
		s.kill(s.a)
		s.awaitHealed()
		s.kill(s.b)
		s.forget(s.b)
		s.start(s.b, s.a)
		s.standInsGo()
	}},
}

// awaitStandIn returns as soon as the first group has one, be it as a learner.
func (s *scene) awaitStandIn() *member {
	for began := time.Now(); time.Since(began) < 3*recovery; time.Sleep(10 * time.Millisecond) {
		if standIns := s.standIns(); len(standIns) > 0 {
			return standIns[0]
		}
	}
	panic(failure{fmt.Errorf("nothing stands in for %s after %v", s.a.Name, 3*recovery)})
}

func (s *scene) standIns() (all []*member) {
	for _, node := range s.without(s.a) {
		for _, g := range s.node(node).Status(true).GetGroups() {
			if slices.Contains(g.StandIns, s.node(node).Index) {
				all = append(all, node)
			}
		}
	}
	return all
}

// awaitHealed wants the others to serve all the while, once they have got over a's loss.
func (s *scene) awaitHealed() {
	from := s.cluster.Now() + int64(s.failover()+slack)
	s.awaitStandIn()
	s.meridian("status", "--wait", "healed", "--timeout-s", "90")
	to := s.cluster.Now()
	for _, standIn := range s.standIns() {
		if standIn.Region != s.a.Region {
			s.cluster.Broken(standIn.Name, "it stands in for %s, which is in another region", s.a.Name)
		}
	}
	s.statusSays(claim{"groups are healed, and not whole", func(st status) bool { return s.missed(s.a).isMade(st) && st.Healing != "" }})
	time.Sleep(answerTime)
	s.noteServing(from, max(to, from+int64(time.Second)), s.a)
}

func (s *scene) standInsGo() {
	s.meridian("status", "--wait", "settled", "--timeout-s", "90")
	s.statusSays(nothingWrong)
}
