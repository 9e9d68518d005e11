package faults

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"meridian/checkers/audit/record"
)

const (
	// scale.md: when a region is cut off, "all serve within 10 s". A single node gets no longer.
	recovery = 10 * time.Second
	// What is sent this long before a fault heals must be answered without the healing's help.
	answerTime = 3 * time.Second
)

// othersServe lets a fault last. Once they have had time to recover, the nodes it spares must serve.
func (s *scene) othersServe(after time.Duration, seconds float64, victims ...*member) {
	from := s.cluster.Now() + int64(after)
	s.pause(seconds, seconds)
	if to := s.cluster.Now() - int64(answerTime); to-from >= int64(time.Second) {
		s.noteServing(from, to, victims...)
	}
}

func (s *scene) noteServing(from, to int64, except ...*member) {
	for _, node := range s.nodes {
		if !slices.Contains(except, node) {
			s.cluster.NoteServing(node.Name, from, to)
		}
	}
}

// whileCutOff is for victims that hold a minority of every group.
func (s *scene) whileCutOff(seconds float64, victims ...*member) {
	start := s.cluster.Now()
	s.othersServe(recovery, seconds, victims...)
	for _, node := range victims {
		s.cluster.Note(record.OpCutOff, node.Name, start, "")
	}
}

// sickDisk spares no node: promises.md has a, too, serve after a second.
func (s *scene) sickDisk(kind ...string) {
	s.fault(s.a, kind...)
	s.othersServe(time.Second, 6)
	s.fault(s.a, "heal")
}

// region is a's.
func (s *scene) region() []*member {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(m *member) bool { return m.Region != s.a.Region })
}

// stutter makes turns look long, in bursts of load, so that lanes spread over threads and gather again.
func (s *scene) stutter() {
	for range 6 {
		s.dials.Surge.Store(true)
		for _, node := range []*member{s.a, s.b, s.c} {
			s.pause(0.02, 0.06)
			s.signal(node, syscall.SIGSTOP)
			s.pause(0.02, 0.06)
			s.signal(node, syscall.SIGCONT)
		}
		s.dials.Surge.Store(false)
		s.pause(0.4, 1)
	}
}

// coldCache keeps every node's files out of the page cache, so that history is read from the disk,
// also for a follower that comes back.
func (s *scene) coldCache() {
	evict := func(seconds float64) {
		for began := time.Now(); time.Since(began).Seconds() < seconds; time.Sleep(20 * time.Millisecond) {
			for _, node := range s.nodes {
				paths, _ := filepath.Glob(filepath.Join(node.DataDir, "*", "*"))
				for _, path := range paths {
					// A file may have been merged away meanwhile.
					if file, err := os.Open(path); err == nil {
						_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
						must(file.Close())
					}
				}
			}
		}
	}
	s.isolate(s.a)
	evict(2)
	s.reconnect(s.a)
	evict(3)
}
