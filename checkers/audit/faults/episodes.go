package faults

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"meridian/checkers/audit/client"
	"meridian/checkers/audit/load"
	"meridian/checkers/audit/pb"
	"meridian/checkers/audit/record"
)

// An episode starts from a whole cluster and undoes what it did. To stay in the fault model, only
// node a's clock is ever wrong, only one disk forgets, and at most two of a region's masters lie.
type episode struct {
	name string
	play func(*scene)
}

type scene struct {
	*fleet
	random  *rand.Rand
	a, b, c *member
	playing string
}

var withinModel = []episode{
	{"kill", func(s *scene) { s.kill(s.a); s.pause(0, 3); s.start(s.a) }},
	{"kill-twice", func(s *scene) {
		s.kill(s.a)
		s.pause(1, 2)
		s.start(s.a)
		s.pause(0.1, 1)
		s.kill(s.a, s.b)
		s.start(s.b, s.a)
	}},
	{"kill-all", func(s *scene) {
		s.kill(s.nodes...)
		s.kill(s.masters...)
		s.start(s.nodes...)
		s.start(s.masters...)
		s.awaitMasters()
	}},
	{"kill-mid-answer", (*scene).killMidAnswer},
	{"stop", func(s *scene) { s.signal(s.a, syscall.SIGSTOP); s.pause(1, 4); s.signal(s.a, syscall.SIGCONT) }},
	{"freeze", func(s *scene) { s.clock(4, "freeze", "3s") }},
	{"freeze-cut-off", func(s *scene) { s.isolate(s.a); s.clock(4, "freeze", "3s"); s.reconnect(s.a) }},
	{"stall", func(s *scene) { s.clock(2.5, "stall", "2s") }},
	{"stall-cut-off", func(s *scene) { s.isolate(s.a); s.clock(3.5, "stall", "3s"); s.reconnect(s.a) }},
	{"jumps", (*scene).jumps},
	{"jumps-witness-dead", func(s *scene) { s.kill(s.b); s.jumps(); s.start(s.b) }},
	{"fast-masters-silent", func(s *scene) { s.unnoticed("jump", s.oneOf("1ms", "8ms", "3s")) }},
	{"slow-masters-silent", func(s *scene) { s.unnoticed("drift", s.oneOf("-5000ppm", "-100000ppm")) }},
	{"drift", func(s *scene) { s.clock(3, "drift", s.oneOf("5000ppm", "-5000ppm", "100000ppm", "-100000ppm")) }},
	{"partition", func(s *scene) { s.isolate(s.a); s.pause(1, 4); s.reconnect(s.a) }},
	{"long-partition", func(s *scene) { s.isolate(s.a); s.whileCutOff(20, s.a); s.reconnect(s.a) }},
	{"partitions-one-way", (*scene).tangle},
	{"old-disk", func(s *scene) { s.backUp(s.b); s.pause(1, 2); s.kill(s.b); s.forget(s.b); s.start(s.b) }},
	{"empty-disk", func(s *scene) { s.kill(s.b); s.forget(s.b); s.start(s.b) }},
	{"old-disk-majority", func(s *scene) { s.backUp(s.b); s.forgetfulMajority() }},
	{"empty-disk-majority", (*scene).forgetfulMajority},
	{"old-disk-kill-all", func(s *scene) { s.backUp(s.b); s.pause(1, 2); s.kill(s.nodes...); s.forget(s.b); s.start(s.nodes...) }},
	{"empty-disk-kill-all", func(s *scene) { s.kill(s.nodes...); s.forget(s.b); s.start(s.nodes...); s.release() }},
	{"lost-then-restart", func(s *scene) { s.kill(s.a, s.b); s.start(s.b); s.release(); s.replace(s.a) }},
	{"power-cut-one-missing", (*scene).powerCutOneMissing},
	{"too-uncertain", (*scene).tooUncertain},
	{"surge-kill", func(s *scene) {
		s.dials.Surge.Store(true)
		s.pause(1, 1)
		s.kill(s.a)
		s.pause(1, 1)
		s.dials.Surge.Store(false)
		s.start(s.a)
	}},
	{"add-and-drain", (*scene).addAndDrain},
	{"replace-dead", func(s *scene) { s.kill(s.a); s.replace(s.a) }},
	{"long-kill", func(s *scene) { s.kill(s.a); s.othersServe(recovery, 15, s.a); s.start(s.a) }},
	{"term", func(s *scene) { s.restartGently(s.a) }},
	{"rolling-restart", (*scene).rollingRestart},
	{"term-in-haste", (*scene).termInHaste},
	{"term-heir-killed", func(s *scene) { s.term(func() { s.pause(0, 0.004); s.kill(s.b) }, s.a); s.start(s.a, s.b) }},
	{"term-heir-stopped", func(s *scene) {
		s.signal(s.b, syscall.SIGSTOP)
		s.term(func() {}, s.a)
		s.signal(s.b, syscall.SIGCONT)
		s.start(s.a)
	}},
	{"term-cut-off", func(s *scene) { s.isolate(s.a); s.pause(0, 0.3); s.term(func() {}, s.a); s.start(s.a) }},
	{"term-wrong-clock", func(s *scene) {
		// Either the leader that cuts its lease back or an heir has the wrong time.
		s.fault(s.a, "jump", s.oneOf("", "-")+s.oneOf("6ms", "200ms", "3s"))
		leaver := []*member{s.a, s.b}[s.random.IntN(2)]
		s.term(func() {}, leaver)
		s.start(leaver)
		if leaver != s.a {
			s.fault(s.a, "heal")
		}
	}},
	{"term-all", func(s *scene) { s.term(func() {}, s.nodes...); s.start(s.nodes...) }},
	{"surge-term", func(s *scene) {
		s.dials.Surge.Store(true)
		s.pause(1, 1)
		s.term(func() {}, s.a)
		s.dials.Surge.Store(false)
		s.start(s.a)
	}},
	{"stutter", (*scene).stutter},
	{"cold-cache", (*scene).coldCache},
	{"hung-disk", func(s *scene) { s.sickDisk("hang-disk") }},
	{"slow-disk", func(s *scene) { s.sickDisk("slow-disk", "100ms") }},
}

// These need three regions, and are part of "all" where there are.
var acrossRegions = []episode{
	{"region-cut", func(s *scene) { s.cutRegion(4 + 8*s.random.Float64()) }},
	{"long-region-cut", func(s *scene) { s.cutRegion(15) }},
	{"region-term", func(s *scene) { region := s.region(); s.term(func() {}, region...); s.start(region...) }},
}

// These must fail the audit. They show that real damage gets through the recorder to the verdict.
var beyondModel = []episode{
	{"all-masters-lie", func(s *scene) { s.toAll(s.masters, "lie", "-50ms"); s.pause(3, 3); s.toAll(s.masters, "heal") }},
	{"all-disks-old", func(s *scene) {
		for _, node := range s.nodes {
			s.backUp(node)
		}
		s.pause(2, 2)
		s.kill(s.nodes...)
		for _, node := range s.nodes {
			s.forget(node)
		}
		// Masters that remember the later disks would hold some groups back, and so hide the loss.
		s.rebootMasters()
		s.start(s.nodes...)
	}},
}

type Plan struct {
	Binary    string
	Previous  string // The binary of the release before, for the upgrade.
	Episodes  string // "all", "aimed", "crowded", "pauses", "healing", "everyday", or names with commas between.
	Rounds    int
	Seed      uint64
	Reboots   bool // Every start of a node is as after a reboot.
	PowerCuts bool // Every kill of a node loses what it has not synced.
	// Runs that differ only in Part play each episode once between them.
	Part, Parts int
}

// Play runs each episode once a round, in an order drawn from the seed.
func (p Plan) Play(ctx context.Context, cluster *client.Cluster, dials *load.Dials) (err error) {
	episodes := slices.Concat(withinModel, timekeeping, badCopies)
	forRegions := acrossRegions
	switch p.Episodes {
	case "all":
	case "aimed":
		episodes, forRegions = slices.Concat(aimed, spreading), aimedAcrossRegions
	case "crowded":
		episodes, forRegions = crowded, nil
	case "pauses":
		episodes, forRegions = pauses, nil
	case "healing":
		episodes, forRegions = healing, nil
	case "everyday":
		episodes, forRegions = everyday, nil
	default:
		forRegions = nil
		known := slices.Concat(withinModel, timekeeping, badCopies, acrossRegions, aimed, spreading, aimedAcrossRegions, sickness, crowded, pauses, healing, everyday, evenVoters, ownDisks, archived, credentials, claims, lasts, beyondModel, wrongHopes)
		episodes = nil
		for name := range strings.SplitSeq(p.Episodes, ",") {
			i := slices.IndexFunc(known, func(e episode) bool { return e.name == name })
			if i < 0 {
				return fmt.Errorf("there is no episode %q", name)
			}
			episodes = append(episodes, known[i])
		}
	}
	defer func() {
		if thrown := recover(); thrown != nil {
			failed, ours := thrown.(failure)
			if !ours {
				panic(thrown)
			}
			err = failed
		}
	}()
	s := &scene{fleet: &fleet{binary: p.Binary, cluster: cluster, dials: dials, reboots: p.Reboots || p.PowerCuts, powerCuts: p.PowerCuts, previous: p.Previous}, random: rand.New(rand.NewPCG(p.Seed, 0))}
	s.awaitWhole()
	if slices.ContainsFunc(s.nodes, func(m *member) bool { return m.Region >= 2 }) {
		episodes = append(episodes, forRegions...)
	} else if p.Episodes == "aimed" {
		episodes = append(episodes, sickness...)
	}
	for range p.Rounds {
		for _, i := range s.random.Perm(len(episodes)) {
			must(ctx.Err())
			if i%p.Parts == p.Part {
				s.play(episodes[i])
			}
		}
	}
	return nil
}

func (s *scene) play(e episode) {
	// The pause also lets the last episode's lies and jumps leave every clock's window.
	s.pause(1.5, 2)
	order := s.random.Perm(len(s.nodes))
	s.a, s.b, s.c = s.nodes[order[0]], s.nodes[order[1]], s.nodes[order[2]]
	s.playing = e.name
	start, began := s.cluster.Now(), time.Now()
	story := fmt.Sprintf("%s a=%s b=%s masters=%s", e.name, s.a.Name, s.b.Name, s.troubleMasters(e))
	log.Print(story)
	e.play(s)
	s.toAll(s.masters, "heal")
	played := time.Since(began)
	s.awaitWhole()
	must(s.cluster.AwaitCaughtUp())
	if healing := time.Since(began) - played; healing > 10*time.Second {
		log.Printf("  it took %v to be whole again", healing.Round(time.Second))
	}
	s.cluster.Note(record.OpFault, "", start, story)
}

// troubleMasters sets the backdrop for an episode.
func (s *scene) troubleMasters(e episode) string {
	switch kind := s.random.IntN(4); {
	case slices.ContainsFunc(slices.Concat(pauses, wrongHopes, claims), func(other episode) bool { return other.name == e.name }):
		return "well"
	case e.name == "too-uncertain" || e.name == "all-masters-lie" || e.name == "sources-step" || kind == 0:
		return "well"
	case kind == 1:
		// Wide intervals make commit-wait long, and hide small jumps from the clock that made them.
		s.toAll(s.masters, "widen", "14ms")
		s.pause(1, 1)
		return "wide"
	}
	lie := s.oneOf("lie 5ms", "lie -5ms", "lie 1s", "lie -1s", "lie-narrow 50us", "lie-narrow -50us",
		"lie-slide 300ppm", "lie-slide -300ppm", "lie-split 5ms", "lose-reference 30ms")
	liars := map[int]int{}
	for _, i := range s.random.Perm(len(s.masters)) {
		if master := s.masters[i]; liars[master.Region] < 2 {
			liars[master.Region]++
			s.fault(master, strings.Fields(lie)...)
		}
	}
	return strings.ReplaceAll(lie, " ", ":")
}

func (s *scene) pause(least, most float64) {
	time.Sleep(time.Duration((least + s.random.Float64()*(most-least)) * float64(time.Second)))
}

func (s *scene) oneOf(choices ...string) string { return choices[s.random.IntN(len(choices))] }

func (s *scene) toAll(members []*member, kind ...string) {
	for _, m := range members {
		s.fault(m, kind...)
	}
}

func (s *scene) clock(seconds float64, kind ...string) {
	s.fault(s.a, kind...)
	s.pause(seconds, seconds)
	s.fault(s.a, "heal")
}

func (s *scene) jumps() {
	for range 10 {
		s.clock(0.3, "jump", s.oneOf("", "-")+s.oneOf("300us", "2ms", "6ms", "15ms", "200ms", "3s", "3600s"))
	}
}

// unnoticed leaves a's clock no master to learn of its error from.
func (s *scene) unnoticed(kind ...string) {
	for _, master := range s.masters {
		s.signal(master, syscall.SIGSTOP)
	}
	s.clock(2, kind...)
	for _, master := range s.masters {
		s.signal(master, syscall.SIGCONT)
	}
}

// killMidAnswer kills a in the middle of a long journal, which it serves itself or feeds to b. What
// is cut short is resumed on c.
func (s *scene) killMidAnswer() {
	for _, asked := range []*member{s.a, s.b} {
		kill := sync.OnceFunc(func() { s.kill(s.a) })
		e := s.node(asked).TryJournal(record.EndOf(s.cluster.Now()-int64(10*time.Second)), kill)
		kill()
		if e.Result == record.CutShort && len(e.Commits) > 0 {
			last := e.Commits[len(e.Commits)-1].Position()
			s.node(s.c).Try(record.Event{Op: record.OpJournal, After: last, At: record.AtTimestamp, Nanos: e.TS})
		}
		s.start(s.a)
		s.awaitWhole()
		s.a = s.nodes[slices.IndexFunc(s.nodes, func(m *member) bool { return m.Name == s.a.Name })]
	}
}

// tangle cuts links at random, each way on its own, and changes them before things can settle.
func (s *scene) tangle() {
	for range 4 {
		for _, node := range s.nodes {
			deaf := slices.DeleteFunc(slices.Clone(s.nodes), func(m *member) bool { return m == node || s.random.IntN(3) > 0 })
			s.cut(node, deaf, nil)
		}
		s.pause(0.3, 1.5)
	}
	s.reconnect(s.nodes...)
}

// cutRegion leaves a's region its masters and witnesses, so its deposed leaders still know the time.
func (s *scene) cutRegion(seconds float64) {
	outside := slices.DeleteFunc(slices.Clone(s.nodes), func(m *member) bool { return m.Region == s.a.Region })
	if len(outside) == 0 {
		must(fmt.Errorf("region-cut needs more than one region"))
	}
	for _, node := range s.region() {
		s.cut(node, outside, outside)
	}
	s.whileCutOff(seconds, s.region()...)
	s.reconnect(s.nodes...)
}

// forgetfulMajority aims at rule 4. Commits land on a and b alone. Then a is cut off, and b, having
// forgotten them, meets c, which never had them. Those two must not serve.
func (s *scene) forgetfulMajority() {
	s.isolate(s.c)
	s.pause(2, 3)
	s.kill(s.b)
	s.isolate(s.a)
	s.forget(s.b)
	s.reconnect(s.c)
	s.start(s.b)
	s.pause(7, 7)
	s.reconnect(s.a)
}

// release is the runbook's answer to a restart beside a lost disk. The held disks are good, so
// nothing may be lost.
func (s *scene) release() {
	awaitAll := func(since time.Time, what string, isSo func(*pb.NodeStatus) bool) {
		for _, m := range s.nodes {
			await(recovery-time.Since(since), m.Name+what, func() bool { return m.hasEnded() || isSo(s.node(m).Status(false)) })
		}
	}
	began := time.Now()
	s.pause(4, 4)
	// The word reaches only nodes that are up, and an operator would see that they are.
	awaitAll(began, " to serve", (*pb.NodeStatus).GetServing)
	// It fails where no group needs it, as with five replicas. Then all must have leaders without it.
	if exec.Command(s.binary, "release", "--cluster", s.cluster.Path, "--accept-data-loss").Run() != nil {
		s.meridian("status", "--wait", "led", "--timeout-s", "10")
	}
	awaitAll(time.Now(), " to serve after the release", (*pb.NodeStatus).GetServing)
}

// powerCutOneMissing writes off a node that a power cut has left down, and then starts it after all. No disk is
// old, so nothing may be lost.
func (s *scene) powerCutOneMissing() {
	s.kill(s.nodes...)
	others := slices.DeleteFunc(slices.Clone(s.nodes), func(m *member) bool { return m == s.a })
	s.start(others...)
	for _, m := range others {
		await(recovery, m.Name+" to answer", func() bool { return s.node(m).Status(false) != nil })
	}
	s.pause(4, 4)
	// The command must hear from every node that it is not told to do without, retired ones too.
	file, err := s.cluster.File()
	must(err)
	var lost []string
	for _, node := range file.Nodes {
		if !slices.ContainsFunc(others, func(m *member) bool { return m.Name == node.Name }) {
			lost = append(lost, node.Name)
		}
	}
	s.cluster.Note(record.OpWriteOff, "", s.cluster.Now(), "")
	// It fails where no group needs it, as after a mere kill. Then all must have leaders without it.
	if said, err := s.command("release", "--write-off", strings.Join(lost, ","), "--accept-data-loss").CombinedOutput(); err == nil {
		s.cluster.NoteReached("write-offs after a power cut", 1)
	} else {
		log.Printf("  the write-off said: %s", said[max(0, len(said)-400):])
	}
	s.meridian("status", "--wait", "led", "--timeout-s", "20")
	s.pause(0, 3)
	s.start(s.a)
}

func (s *scene) replace(m *member) { s.meridian("replace", m.Name, "--timeout-s", "120") }

// tooUncertain puts the error bound of a's region just over 10 ms.
func (s *scene) tooUncertain() {
	s.toAll(slices.DeleteFunc(slices.Clone(s.masters), func(m *member) bool { return m.Region != s.a.Region }), "widen", "20100us")
	s.pause(1.5, 1.5) // The documents allow it a second.
	start := s.cluster.Now()
	s.pause(2, 2)
	for _, node := range s.nodes {
		if node.Region == s.a.Region {
			s.cluster.Note(record.OpUncertain, node.Name, start, "")
		}
	}
}

// addAndDrain has a node crash while replicas move. The drained node is asked for a while longer.
func (s *scene) addAndDrain() {
	s.meridian("add-node", "--region", fmt.Sprint(s.a.Region), "--no-wait")
	s.meridian("drain", s.a.Name, "--no-wait")
	s.pause(0.5, 2)
	s.kill(s.b)
	s.start(s.b)
	s.meridian("status", "--wait", "settled")
	s.pause(2, 2)
	s.kill(s.a)
}
