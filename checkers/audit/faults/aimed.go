package faults

import (
	"slices"
	"syscall"
	"time"
)

// These strike at the short ways through a commit, and need the aimed load to reach them. Under it
// every node is a front, a participant, and the leader of wallets that pass money round.
var aimed = []episode{
	{"haste-behind", func(s *scene) { s.wrongWithinWidth("-") }},
	{"haste-ahead", func(s *scene) { s.wrongWithinWidth("") }},
	{"haste-jumps", (*scene).jumpsUnheard},
	{"haste-freezes", func(s *scene) {
		for range 8 {
			s.clock(0.6, s.oneOf("freeze", "stall"), s.oneOf("3ms", "10ms", "24ms", "60ms", "250ms"))
		}
	}},
	{"riders-killed", func(s *scene) {
		for _, name := range []string{s.a.Name, s.b.Name, s.c.Name} {
			s.kill(s.named(name))
			s.pause(0, 1.5)
			s.start(s.named(name))
			s.awaitWhole()
			s.pause(2, 3)
		}
	}},
	{"riders-paused", func(s *scene) {
		// On both sides of the times after which nothing rides, a ride is given up, and a leader is deposed.
		for _, seconds := range []float64{0.015, 0.03, 0.2, 0.3, 2, 0.015, 0.03, 0.2, 0.3, 2} {
			node := s.nodes[s.random.IntN(len(s.nodes))]
			s.signal(node, syscall.SIGSTOP)
			s.pause(seconds, seconds)
			s.signal(node, syscall.SIGCONT)
			s.pause(0.3, 0.6)
		}
	}},
	{"riders-stranded", func(s *scene) {
		// a's Prepares get out and are ridden on, but it hears no vote before it dies.
		s.backUp(s.a)
		s.pause(1.5, 2)
		s.cut(s.a, nil, s.without(s.a))
		s.pause(0.01, 0.2)
		s.kill(s.a)
		s.forget(s.a)
		s.start(s.a)
	}},
}

// These aim at a follower that knows of a commit before its leader does.
var aimedAcrossRegions = []episode{
	{"ahead-leader-killed", func(s *scene) { s.commitAhead(func(*member) {}, false) }},
	{"ahead-leader-empty", func(s *scene) { s.commitAhead(s.forget, false) }},
	{"ahead-leader-old", func(s *scene) { s.backUp(s.a); s.commitAhead(s.forget, false) }},
	{"ahead-follower-empty", func(s *scene) { s.commitAhead(s.forget, true) }},
	{"ahead-follower-old", func(s *scene) { s.backUp(s.a); s.commitAhead(s.forget, true) }},
	{"ahead-old-kill-all", func(s *scene) {
		s.backUp(s.a)
		s.pause(2, 2)
		s.deafen(s.a.Region, (s.a.Region+1)%3)
		s.kill(s.nodes...)
		s.forget(s.a)
		s.start(s.nodes...)
	}},
}

func (s *scene) named(name string) *member {
	return s.nodes[slices.IndexFunc(s.nodes, func(m *member) bool { return m.Name == name })]
}

func (s *scene) without(members ...*member) []*member {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(m *member) bool { return slices.Contains(members, m) })
}

func (s *scene) in(region int) []*member {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(m *member) bool { return m.Region != region })
}

// wrongWithinWidth moves a's interval off true time, but not off its peers' intervals. With the
// masters silent too, nothing can tell it. It drifts there, since it would see a jump back.
func (s *scene) wrongWithinWidth(sign string) {
	s.toAll(s.masters, "heal")
	s.toAll(s.masters, "widen", "14ms")
	for _, millis := range []float64{8, 9, 11, 13} {
		s.pause(2, 2)
		s.unheard(func() { s.clock(millis/20, "drift", sign+"20000ppm") })
	}
}

// unheard silences the masters, puts a's clock wrong, and counts the haste that goes on regardless.
func (s *scene) unheard(mislead func()) {
	for _, master := range s.masters {
		s.signal(master, syscall.SIGSTOP)
	}
	mislead()
	s.node(s.a).TallyHaste(2 * time.Second)
	for _, master := range s.masters {
		s.signal(master, syscall.SIGCONT)
	}
}

// jumpsUnheard leaves it to a's peers to notice, for jumps on both sides of what haste tolerates.
func (s *scene) jumpsUnheard() {
	for _, amount := range []string{"-2ms", "20ms", "-20ms", "30ms", "-30ms", "3600s"} {
		s.unheard(func() { s.fault(s.a, "jump", amount) })
		s.pause(1.2, 1.2)
	}
}

// deafen has one region's leaders reach only the followers in another, and hear from none. For a
// moment those followers commit and vote, and the leaders and the third region know nothing of it.
func (s *scene) deafen(leaders, followers int) {
	for _, node := range s.in(leaders) {
		s.cut(node, s.in(3-leaders-followers), s.without(s.in(leaders)...))
	}
	s.pause(0.05, 0.4)
}

// commitAhead lets commits land on two regions alone. Then a, which is in one of them, dies and may
// forget. The other is cut off while a meets the third, which never had them.
func (s *scene) commitAhead(meanwhile func(*member), isFollower bool) {
	s.pause(2, 2)
	other := (s.a.Region + 1 + s.random.IntN(2)) % 3
	if isFollower {
		s.deafen(other, s.a.Region)
	} else {
		s.deafen(s.a.Region, other)
	}
	s.kill(s.a)
	rest := s.without(s.in(other)...)
	for _, node := range s.in(other) {
		s.cut(node, rest, rest)
	}
	s.reconnect(slices.DeleteFunc(rest, func(m *member) bool { return m == s.a })...)
	meanwhile(s.a)
	s.start(s.a)
	s.pause(5, 5)
	s.reconnect(s.nodes...)
}
