package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os/exec"
	"slices"
	"strconv"

	"meridian/checkers/audit/client"
	"meridian/checkers/audit/record"
)

// These change a cluster for good, so a run can play one of them, once.
var lasts = []episode{
	{"loss-emptied", func(s *scene) { s.loseTwo(func() { s.forget(s.a); s.forget(s.b) }) }},
	{"loss-returned", func(s *scene) { s.loseTwo(func() {}) }},
	{"upgrade", (*scene).upgrade},
}

// loseTwo writes off a and b, which have confirmed transfers that c lacks.
func (s *scene) loseTwo(beforeTheyStart func()) {
	s.castNeighbours()
	s.pause(3, 3)
	s.dials.Lossy.Store(true)
	start := s.cluster.Now()
	must(s.cluster.AwaitCaughtUp())
	s.isolate(s.c)
	s.pause(2, 4)
	s.kill(s.a, s.b)
	s.reconnect(s.c)
	s.pause(3, 4)
	s.cluster.Note(record.OpWriteOff, "", s.cluster.Now(), "")
	lost := s.a.Name + "," + s.b.Name
	if s.command("release", "--write-off", lost).Run() == nil {
		s.cluster.Broken("", "a write-off that can lose transfers went ahead without --accept-data-loss")
	}
	// `restored` changes tokens meanwhile. Of two changes of the cluster file at once, one is refused and must be repeated.
	for tries := 1; ; tries++ {
		said, err := s.command("release", "--write-off", lost, "--accept-data-loss").CombinedOutput()
		if err == nil {
			break
		} else if tries == 3 || !bytes.Contains(said, []byte("a peer has epoch")) {
			must(fmt.Errorf("the write-off failed: %w: %s", err, said[max(0, len(said)-400):]))
		}
		s.cluster.NoteReached("write-offs that met another change, and were repeated", 1)
	}
	end := s.cluster.Now()
	beforeTheyStart()
	s.start(s.a, s.b)
	s.awaitWhole()
	s.paysAgain()
	s.pause(3, 3)
	s.cluster.NoteLoss(start, end, s.namedHalfApplied())
}

func (s *scene) namedHalfApplied() (named []record.Commit) {
	var report struct {
		HalfApplied []struct{ Owner, ID json.Number } `json:"half_applied"`
	}
	// It exits with 1 if it names any.
	said, _ := s.command("audit", "--transfers", "--json", "--timeout", "120s").Output()
	must(json.Unmarshal(said, &report))
	for _, it := range report.HalfApplied {
		owner, err := strconv.ParseUint(it.Owner.String(), 10, 64)
		must(err)
		high, low := client.Halves(it.ID.String(), 10)
		named = append(named, record.Commit{Transfer: &record.Transfer{Identity: record.Identity{Owner: owner, High: high, Low: low}}})
	}
	return named
}

// upgrade stops or kills every process, migrates, and starts them on this release. The old release must
// then refuse a node's folder and leave it whole.
func (s *scene) upgrade() {
	s.meridian("upgrade", "check")
	if s.random.IntN(2) == 0 {
		s.kill(s.nodes...)
	} else {
		s.term(func() {}, s.nodes...)
	}
	s.kill(slices.Concat(s.masters, s.references)...)
	for _, m := range slices.Concat(s.masters, s.nodes) {
		s.meridian("migrate", "--name", m.Name)
	}
	s.start(slices.Concat(s.references, s.masters, s.nodes)...)
	s.awaitWhole()
	s.dials.Earlier.Store(false)
	s.pause(2, 2)
	a := s.nodes[slices.IndexFunc(s.nodes, func(m *member) bool { return m.Name == s.a.Name })]
	s.kill(a)
	ctx, cancel := context.WithTimeout(context.Background(), recovery)
	defer cancel()
	said, _ := exec.CommandContext(ctx, s.previous, "node", "--cluster", s.cluster.Path, "--name", a.Name).CombinedOutput()
	if ctx.Err() != nil {
		must(fmt.Errorf("the old release runs on the folder of %s after its migration", a.Name))
	}
	log.Printf("  the old release said: %s", said)
	s.start(a)
}
