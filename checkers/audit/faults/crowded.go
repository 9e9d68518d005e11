package faults

import (
	"log"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"meridian/checkers/audit/pb"
)

// These need the crowded load, and six nodes or more. In each, a leads the favourite wallet's group,
// and b and c follow it.
var crowded = []episode{
	{"favourite-killed", atFavourite(func(s *scene) { s.kill(s.a); s.pause(0.5, 3); s.start(s.a) })},
	{"favourite-handed-over", atFavourite(func(s *scene) { s.term(func() {}, s.a); s.start(s.a) })},
	{"favourite-frozen", atFavourite(func(s *scene) { s.isolate(s.a); s.clock(4, "freeze", "3s"); s.reconnect(s.a) })},
	{"favourite-paused", atFavourite(func(s *scene) {
		for _, seconds := range []float64{0.03, 0.12, 0.3, 0.6, 2} {
			s.signal(s.a, syscall.SIGSTOP)
			s.pause(seconds, seconds)
			s.signal(s.a, syscall.SIGCONT)
			s.pause(0.4, 0.6)
		}
	})},
	{"favourite-unheard", atFavourite(func(s *scene) {
		// Questions arrive and their answers are lost, so readers that shared one must ask again.
		for _, seconds := range []float64{0.05, 0.15, 0.4, 2} {
			s.cut(s.a, s.without(s.a), nil)
			s.pause(seconds, seconds)
			s.reconnect(s.a)
			s.pause(0.5, 1)
		}
	})},
	{"starved-leader", atFavourite(func(s *scene) { s.whileStarved(func() { s.pause(3, 3) }, s.a); s.allServeAgain() })},
	{"starved-followers", atFavourite(func(s *scene) { s.whileStarved(func() { s.pause(3, 3) }, s.b, s.c) })},
	{"starved-all", atFavourite(func(s *scene) { s.whileStarved(func() { s.pause(3, 3) }, s.nodes...); s.allServeAgain() })},
	{"starved-leader-killed", atFavourite(func(s *scene) {
		// The successor must be elected by followers whose timeouts have stretched.
		s.whileStarved(func() { s.kill(s.a); s.pause(3, 4) }, s.a, s.b, s.c)
		s.start(s.a)
	})},
	{"starved-old-disk", atFavourite(func(s *scene) {
		s.backUp(s.b)
		s.whileStarved(func() { s.kill(s.b); s.forget(s.b); s.start(s.b); s.pause(2, 3) }, s.a, s.c)
	})},
	{"starved-frozen", atFavourite(func(s *scene) {
		s.whileStarved(func() { s.fault(s.a, "freeze", "3s"); s.pause(4, 4) }, s.a, s.b)
		// The freeze has ended by itself. A node with a fiftieth of a core may not answer this in time.
		s.fault(s.a, "heal")
	})},
	{"rebalance-killed", atFavourite(func(s *scene) { s.whileRebalancing(func() { s.kill(s.a); s.pause(0, 2); s.start(s.a) }) })},
	{"rebalance-cut-off", atFavourite(func(s *scene) { s.whileRebalancing(func() { s.isolate(s.a); s.pause(1, 3); s.reconnect(s.a) }) })},
	{"rebalance-kill-all", atFavourite(func(s *scene) { s.whileRebalancing(func() { s.kill(s.nodes...); s.start(s.nodes...) }) })},
	{"rebalance-old-disk", atFavourite(func(s *scene) {
		// The disk is from before the move.
		s.backUp(s.a)
		s.whileRebalancing(func() { s.pause(0, 1); s.kill(s.a); s.forget(s.a); s.start(s.a) })
	})},
	{"rebalance-watched", atFavourite((*scene).watchedKill)},
}

// atFavourite makes a new wallet the favourite, so that the hot group changes, and casts its replicas.
func atFavourite(play func(*scene)) func(*scene) {
	return func(s *scene) {
		group := s.cluster.GroupOf(s.dials.Favourite.Add(1))
		s.pause(0.5, 0.5)
		if leader := s.leaders()[group]; leader.node != nil {
			followers := slices.DeleteFunc(s.without(leader.node), func(m *member) bool {
				return !slices.Contains(leader.voters, s.node(m).Index)
			})
			if len(followers) >= 2 {
				s.a, s.b, s.c = leader.node, followers[0], followers[1]
			}
		}
		log.Printf("  group %d: a=%s b=%s c=%s", group, s.a.Name, s.b.Name, s.c.Name)
		play(s)
	}
}

type leadership struct {
	node   *member
	voters []uint32
}

func (s *scene) leaders() map[uint32]leadership {
	leaders := map[uint32]leadership{}
	for _, m := range s.nodes {
		for _, g := range s.node(m).Status(true).GetGroups() {
			if g.Role == pb.GroupStatus_ROLE_LEADER {
				leaders[g.Group] = leadership{m, slices.Sorted(slices.Values(g.Voters))}
			}
		}
	}
	return leaders
}

// whileStarved strikes once queues have had time to grow. Each victim gets about 2% of a core.
func (s *scene) whileStarved(strike func(), victims ...*member) {
	var pids []int
	for _, m := range victims {
		pids = append(pids, m.Pid)
	}
	defer s.starve(40, pids...)()
	s.pause(3, 4)
	strike()
}

// allServeAgain wants a shortage to leave nothing behind that keeps the cluster down under its load.
func (s *scene) allServeAgain() {
	s.othersServe(recovery, (recovery + answerTime + 1500*time.Millisecond).Seconds())
}

// whileRebalancing strikes as replicas begin to move.
func (s *scene) whileRebalancing(strike func()) {
	s.countMoves(func() {
		s.meridian("rebalance", "--seconds", "2", "--no-wait")
		s.pause(0, 0.2)
		strike()
	})
}

// watchedKill leaves it to the watcher when to act, around a node's death.
func (s *scene) watchedKill() {
	s.countMoves(func() {
		watcher := exec.Command(s.binary, "rebalance", "--cluster", s.cluster.Path, "--watch", "--seconds", "1", "--above", "0")
		must(watcher.Start())
		defer func() { _, _ = watcher.Process.Kill(), watcher.Wait() }()
		s.pause(2, 3)
		s.kill(s.b)
		s.pause(1, 2)
		s.start(s.b)
		s.pause(5, 5)
	})
}

// countMoves wants the cluster to settle after a change, and records how many groups it moved.
func (s *scene) countMoves(change func()) {
	s.meridian("status", "--wait", "settled", "--timeout-s", "90")
	before := s.leaders()
	change()
	s.toAll(s.masters, "heal")
	s.meridian("status", "--wait", "settled", "--timeout-s", "90")
	var moved uint64
	for group, now := range s.leaders() {
		if was, known := before[group]; known && !slices.Equal(was.voters, now.voters) {
			moved++
		}
	}
	log.Printf("  %d groups moved", moved)
	s.cluster.NoteReached("groups whose replicas `rebalance` moved", moved)
}
