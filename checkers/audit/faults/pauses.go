package faults

import (
	"bytes"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"meridian/checkers/audit/record"
)

// The host may be busy, so a wait may be this much longer than promises.md says. The report has the
// waits themselves.
const slack = 2 * time.Second

// The rows of "One sick node or link", in which the rest is healthy, the masters too.
var pauses = []episode{
	{"link-cut", func(s *scene) { s.cutLink(true, true) }},
	{"link-cut-out", func(s *scene) { s.cutLink(true, false) }},
	{"link-cut-in", func(s *scene) { s.cutLink(false, true) }},
	{"ring", (*scene).ring},
	{"sick-disk-hung", func(s *scene) { s.namedDisk("hang-disk") }},
	{"sick-disk-slow", func(s *scene) { s.namedDisk("slow-disk", "100ms") }},
	{"late", (*scene).late},
	{"killed", func(s *scene) {
		s.costsAPause(s.failover(), func() { s.kill(s.a) }, s.missed(s.a), s.a)
		s.start(s.a)
	}},
	{"paused", func(s *scene) {
		s.costsAPause(s.failover(), func() { s.signal(s.a, syscall.SIGSTOP) }, s.missed(s.a), s.a)
		s.signal(s.a, syscall.SIGCONT)
	}},
	{"down-and-restart", func(s *scene) { s.castNeighbours(); s.restartBesideDead(func() {}); s.goesOn(); s.start(s.a) }},
	{"down-and-old-folder", func(s *scene) {
		// The copy is of the same boot, so b's mark is there, and must not vouch for it.
		s.castNeighbours()
		s.backUp(s.b)
		s.restartBesideDead(func() { s.forget(s.b) })
		s.waits()
		s.start(s.a)
	}},
	{"down-and-reboot", func(s *scene) {
		s.castNeighbours()
		s.restartBesideDead(func() { must(s.dropMark(s.b)) })
		s.waits()
		s.release()
		s.costsAPause(2*time.Second, func() {}, s.missed(s.a), s.a)
		s.start(s.a)
	}},
	{"slow-masters", (*scene).slowMasters},
}

// Each expects what only the other's restart allows, so they must fail the audit.
var wrongHopes = []episode{
	{"reboot-taken-for-restart", func(s *scene) { s.restartBesideDead(func() { must(s.dropMark(s.b)) }); s.goesOn(); s.start(s.a) }},
	{"restart-taken-for-old-folder", func(s *scene) { s.restartBesideDead(func() {}); s.waits(); s.start(s.a) }},
}

// costsAPause strikes, and leaves the fault in place. Every node but the victims must finish each
// patient transfer in time, and after the pause must serve the rest of the load. Status must tell of it.
func (s *scene) costsAPause(promised time.Duration, strike func(), told claim, victims ...*member) {
	s.dials.Patient.Store(true)
	defer s.dials.Patient.Store(false)
	from, limit := s.cluster.Now(), promised+slack
	s.pause(0.2, 0.2)
	strike()
	s.othersServe(limit, (limit + answerTime + 1500*time.Millisecond).Seconds(), victims...)
	for _, node := range s.nodes {
		if !slices.Contains(victims, node) {
			s.cluster.NotePause(node.Name, from, limit, s.playing)
		}
	}
	s.statusSays(told)
}

func (s *scene) failover() time.Duration {
	if len(s.region()) < len(s.nodes) {
		return 600 * time.Millisecond
	}
	return 250 * time.Millisecond
}

func (s *scene) cutLink(out, in bool) {
	// Nothing is promised if the nodes of a region can reach each other only through other regions.
	if region := s.region(); len(region) == 2 && s.b.Region == s.a.Region {
		s.b = s.c
	}
	onlyIf := func(isCut bool) []*member { return map[bool][]*member{true: {s.b}}[isCut] }
	s.costsAPause(time.Second, func() { s.cut(s.a, onlyIf(out), onlyIf(in)) }, claim{"the cut link is named", func(st status) bool {
		return !st.failed && (st.of(s.a).Detours[s.b.Name] != "" || st.of(s.b).Detours[s.a.Name] != "")
	}})
	s.reconnect(s.a)
	s.statusSays(nothingWrong)
}

// ring keeps the nodes of a region next to each other. Three nodes are a ring already.
func (s *scene) ring() {
	if len(s.nodes) < 4 || len(s.nodes) > 6 {
		log.Print("  a ring needs four to six nodes")
		return
	}
	ring := slices.SortedStableFunc(slices.Values(s.nodes), func(m, n *member) int { return m.Region - n.Region })
	s.costsAPause(time.Second, func() {
		for i, node := range ring {
			far := slices.Concat(ring, ring)[i+2 : i+len(ring)-1]
			s.cut(node, far, far)
		}
	}, claim{"cut links are named", func(st status) bool { return !st.failed && len(st.of(s.a).Detours) > 0 }})
	s.reconnect(s.nodes...)
	s.statusSays(nothingWrong)
}

func (s *scene) namedDisk(kind ...string) {
	s.costsAPause(time.Second, func() { s.fault(s.a, kind...) }, claim{"the disk is named, and is not whole if it hangs", func(st status) bool {
		return !st.failed && st.of(s.a).DiskTrouble != "" && (kind[0] != "hang-disk" || st.Trouble != "")
	}})
	s.fault(s.a, "heal")
	s.statusSays(nothingWrong)
}

// late does not demand that a is found sick, since that is not promised while its peers stall too.
func (s *scene) late() {
	s.costsAPause(time.Second, func() { s.fault(s.a, "delay", "20ms") }, claim{"every shard commits", func(st status) bool { return !st.failed }}, s.a)
	if s.status().of(s.a).SickBecause != "" {
		s.cluster.NoteReached("late nodes that were found sick", 1)
	}
	s.fault(s.a, "heal")
}

// slowMasters follows clock.md: nodes serve on their last agreement, which ages by 900 ppm, until it
// passes 10 ms after some 11 s. From then on they must refuse.
func (s *scene) slowMasters() {
	const bound, ageing = 10 * time.Millisecond, 900e-6
	from := s.cluster.Now()
	s.toAll(s.masters, "slow", "50ms")
	slowed := time.Now()
	s.pause(1, 1)
	asked, widest := time.Now(), time.Duration(0)
	for _, node := range s.nodes {
		widest = max(widest, time.Duration(s.node(node).Status(false).GetErrorBoundNanos()))
	}
	if widest > bound/2 {
		must(fmt.Errorf("a bound is %v a second after the masters became slow", widest))
	}
	s.statusSays(claim{"every node serves", func(st status) bool {
		return !st.failed && !slices.ContainsFunc(st.Nodes, func(n nodeStatus) bool { return !n.Retired && !n.Serving })
	}})
	time.Sleep(time.Until(asked.Add(time.Duration(float64(bound-widest) / ageing))))
	s.noteServing(from, s.cluster.Now()-int64(answerTime))

	time.Sleep(time.Until(slowed.Add(12 * time.Second)))
	from = s.cluster.Now()
	s.pause(2, 2)
	s.statusSays(claim{"no node serves, and it exits with 1", func(st status) bool {
		return st.failed && !slices.ContainsFunc(st.Nodes, func(n nodeStatus) bool { return n.Serving })
	}})
	for _, node := range s.nodes {
		s.cluster.Note(record.OpUncertain, node.Name, from, "")
	}
}

// restartBesideDead returns when b is up again.
func (s *scene) restartBesideDead(whileDead func()) {
	s.kill(s.a)
	s.pause(1.5, 2)
	s.kill(s.b)
	whileDead()
	s.start(s.b)
	for began := time.Now(); s.node(s.b).Status(false) == nil; time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > recovery {
			must(fmt.Errorf("%s is not up %v after its start", s.b.Name, recovery))
		}
	}
}

func (s *scene) goesOn() {
	said := s.read(filepath.Join(filepath.Dir(s.cluster.Path), "logs", s.b.Name+".log"))
	if last := said[max(0, bytes.LastIndex(said, []byte("the disk "))):]; bytes.Contains(last, []byte("the node cannot tell the time")) {
		s.cluster.NoteReached("restarts that were let off, since the node could not tell the time within a second", 1)
		return
	}
	s.costsAPause(2*time.Second, func() {}, s.missed(s.a), s.a)
}

// waits wants the groups that a and b share to stay stopped. With three nodes that is all of them.
func (s *scene) waits() {
	start := s.cluster.Now()
	s.pause(4, 4)
	s.statusSays(claim{"shards are stopped, and it exits with 1", func(st status) bool { return st.failed && st.ShardsStopped > 0 }})
	if len(s.nodes) == 3 {
		for _, node := range s.nodes {
			s.cluster.Note(record.OpCutOff, node.Name, start, "")
		}
	}
}

// castNeighbours makes a, b and c the voters of one group, so that a and b have something in common.
func (s *scene) castNeighbours() {
	for _, g := range s.node(s.a).Status(true).GetGroups() {
		others := slices.DeleteFunc(s.without(s.a), func(m *member) bool { return !slices.Contains(g.Voters, s.node(m).Index) })
		if len(others) == 2 {
			s.b, s.c = others[0], others[1]
			return
		}
	}
}
