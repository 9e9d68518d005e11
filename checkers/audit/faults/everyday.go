package faults

import (
	"encoding/json"
	"log"
	"slices"
	"syscall"
	"time"

	"meridian/checkers/audit/load"
	"meridian/checkers/audit/pb"
	"meridian/checkers/audit/record"
)

// Only a cluster that waits for an operator takes this long. The log has the times.
const unaidedPatience = 2 * time.Minute

// These are two ordinary faults together, which promises.md says need no operator. Those that end in
// "old" put an old disk in the place of the good one, and may stop payments but lose none.
var everyday = []episode{
	{"dead-and-wrong-clock", func(s *scene) {
		s.castNeighbours()
		s.kill(s.a)
		for _, kind := range [][]string{{"freeze", "200ms"}, {"jump", "200ms"}, {"jump", "-200ms"}} {
			s.pause(1, 2)
			s.fault(s.b, kind...)
			s.paysAgain()
			s.fault(s.b, "heal")
		}
		s.start(s.a)
	}},
	{"dead-and-shutdown", func(s *scene) {
		s.castNeighbours()
		s.kill(s.a)
		s.pause(3, 3)
		s.term(func() {}, s.b)
		s.boot(s.b)
		s.paysAgain()
		s.start(s.a)
	}},
	{"dropped-and-crash", func(s *scene) { s.dropA(); s.kill(s.b); s.boot(s.b); s.paysAgain(); s.start(s.a) }},
	{"dropped-and-crash-old", func(s *scene) {
		// Only b and c have what is confirmed after the backup. Then b, without it, meets a.
		s.castNeighbours()
		s.backUp(s.b)
		s.dropA()
		s.kill(s.b, s.c)
		s.forget(s.b)
		s.boot(s.a, s.b)
		s.pause(7, 7)
		s.start(s.c)
	}},
	{"shutdown-old", func(s *scene) {
		// The copy was shut down cleanly, but the node has run since.
		s.castNeighbours()
		s.signal(s.b, syscall.SIGTERM)
		await(unaidedPatience, s.b.Name+" to end", s.b.hasEnded)
		s.copyFolder(s.b)
		s.boot(s.b)
		s.meridian("status", "--wait", "whole", "--timeout-s", "90")
		defer func(reboots bool) { s.reboots = reboots }(s.reboots)
		s.reboots = true
		s.forgetfulMajority()
	}},
	// These three need four nodes or more: with a third of the machines missing, every group waits.
	{"dropped-and-power-cut", func(s *scene) {
		s.dropA()
		s.cutPower(s.without(s.a)...)
		s.boot(s.without(s.a)...)
		s.paysAgain()
		s.boot(s.a)
	}},
	{"power-cut-kills-one", func(s *scene) {
		s.cutPower(s.nodes...)
		s.boot(s.without(s.a)...)
		s.sparedGroupsLead()
		s.cluster.Note(record.OpWriteOff, "", s.cluster.Now(), "")
		s.meridian("release", "--write-off", s.a.Name, "--accept-data-loss")
		s.paysAgain()
		s.boot(s.a)
	}},
	{"power-cut-kills-one-old", func(s *scene) {
		// Only a and b have what is confirmed after the backup. Then b, without it, meets c.
		s.castNeighbours()
		s.backUp(s.b)
		s.isolate(s.c)
		s.pause(2, 3)
		s.cutPower(s.nodes...)
		s.forget(s.b)
		s.boot(s.without(s.a)...)
		s.sparedGroupsLead()
		s.pause(6, 6)
		s.boot(s.a)
	}},
}

// boot starts nodes as after a reboot.
func (f *fleet) boot(members ...*member) {
	for _, m := range members {
		must(f.dropMark(m))
	}
	f.start(members...)
}

// cutPower takes what is in memory from the masters too. It loses no unsynced write.
func (f *fleet) cutPower(members ...*member) {
	f.kill(members...)
	f.rebootMasters()
}

// led has the groups that are led from other nodes than a.
func (s *scene) led() map[uint32]*pb.GroupStatus {
	groups := map[uint32]*pb.GroupStatus{}
	for _, m := range s.without(s.a) {
		for _, g := range s.node(m).Status(true).GetGroups() {
			if g.Role == pb.GroupStatus_ROLE_LEADER {
				groups[g.Group] = g
			}
		}
	}
	return groups
}

// dropA kills a, and waits until no replica counts it as a voter.
func (s *scene) dropA() {
	s.castNeighbours()
	s.kill(s.a)
	s.timed("the drop", func() bool {
		return !slices.ContainsFunc(s.without(s.a), func(m *member) bool {
			status := s.node(m).Status(true)
			return status == nil || slices.ContainsFunc(status.Groups, func(g *pb.GroupStatus) bool { return slices.Contains(g.Voters, s.node(s.a).Index) })
		})
	})
	s.paysAgain()
}

// sparedGroupsLead waits for the groups that have no replica on a.
func (s *scene) sparedGroupsLead() {
	var placement struct{ Groups [][]string }
	must(json.Unmarshal(s.meridian("placement", "--json"), &placement))
	s.timed("the spared groups", func() bool {
		led := s.led()
		for group, nodes := range placement.Groups {
			if !slices.Contains(nodes, s.a.Name) && led[uint32(group)] == nil {
				return false
			}
		}
		return true
	})
}

// paysAgain has b confirm a transfer that needs every group.
func (s *scene) paysAgain() {
	request := record.Event{Op: record.OpTransfer, Transfer: load.Everywhere()}
	s.timed("a payment", func() bool { return s.node(s.b).Try(request).Result == record.Confirmed })
	s.pause(1, 1)
}

func (s *scene) timed(what string, isSo func() bool) {
	began := time.Now()
	await(unaidedPatience, what, isSo)
	log.Printf("  waited %v for %s", time.Since(began).Round(time.Millisecond), what)
}
