package client

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// The counters that show whether the load got to the paths that a light one never takes.
var rarePaths = []string{"handovers", "handovers_abandoned", "messages_kept", "elections", "book_checkpoints", "book_merges", "sections_resent", "book_screens", "book_unions", "log_written_bytes",
	"paged_in", "installs", "credits_yielded", "contended_votes", "reads_blocked", "peer_frames_relayed",
	"votes_from_followers", "results_ahead", "hasty", "hasty_returned", "hasty_refused", "rides", "rides_void", "past_declines", "hopes_met",
	"careful_attempts", "attempts_inherited", "fell_sick", "reads_shared", "reads_moved_back", "shed_for_delay", "debits_parked",
	"legs_parked", "rests", "attempts_timed_out"}

// TallyReach watches the nodes until the function that it returns is called, and then records what
// they say they did. No verdict rests on it. What a node did just before it died is missed.
func (c *Cluster) TallyReach() (finish func()) {
	type life struct {
		node string
		pid  uint32
	}
	counters, spreads := map[life]map[string]uint64{}, uint64(0)
	lastRan, wasSpread := map[life]uint64{}, map[life]bool{}
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-stop:
				return
			case <-time.After(200 * time.Millisecond):
			}
			for _, node := range c.Nodes() {
				if status := node.Status(false); status != nil {
					l := life{node.Name, status.Pid}
					ran := handsRan(node.Name, status.Pid)
					isSpread := counters[l] != nil && ran-lastRan[l] > uint64(2*time.Millisecond)
					if isSpread && !wasSpread[l] {
						spreads++
					}
					counters[l], lastRan[l], wasSpread[l] = status.Counters, ran, isSpread
				}
			}
		}
	}()
	return func() {
		close(stop)
		<-stopped
		for _, counts := range counters {
			for _, name := range rarePaths {
				c.NoteReached("counter "+name, counts[name])
			}
		}
		c.NoteReached("times that lanes spread to more threads, on this host", spreads)
	}
}

// TallyHaste watches a node whose masters are silent, for as long as it serves. If its clock missed
// true time, it records the hasty transfers meanwhile.
func (n *Node) TallyHaste(period time.Duration) {
	var first, last []uint64 // At this node, and at its region's others.
	// A status shows the clock as of just before the answer, so the quickest answer is the truest.
	earliest, latest := int64(math.MinInt64), int64(math.MinInt64)
	ends := time.Now().Add(period)
	for time.Now().Before(ends) {
		status, answered := n.Status(false), n.cluster.Now()
		if status.GetClock() == nil || !status.Serving {
			break
		}
		earliest, latest = max(earliest, status.Clock.Earliest-answered), max(latest, status.Clock.Latest-answered)
		last = []uint64{status.Counters["hasty"], 0}
		for _, other := range n.cluster.Nodes() {
			if other != n && other.Region == n.Region && other.Connected() {
				last[1] += other.Status(false).GetCounters()["hasty"]
			}
		}
		if first == nil {
			first = last
		}
	}
	time.Sleep(time.Until(ends))
	side := "ahead"
	if latest < -int64(time.Millisecond) {
		side = "behind"
	} else if earliest <= 0 {
		return
	}
	for i := range last {
		detail := fmt.Sprintf("hasty transfers %s a node whose clock was %s, and unaware", []string{"at", "beside"}[i], side)
		n.cluster.NoteReached(detail, max(first[i], last[i])-first[i])
	}
}

// handsRan is the CPU time of the threads that turn lanes only when one is not enough. It is 0 for
// a node on another host.
func handsRan(node string, pid uint32) (nanos uint64) {
	if command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); !slices.Contains(strings.Split(string(command), "\x00"), node) {
		return 0
	}
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", pid))
	for _, thread := range threads {
		if name, _ := os.ReadFile(thread + "/comm"); strings.HasPrefix(string(name), "lanes-") {
			var ran uint64
			stat, _ := os.ReadFile(thread + "/schedstat")
			_, _ = fmt.Sscan(string(stat), &ran)
			nanos += ran
		}
	}
	return nanos
}
