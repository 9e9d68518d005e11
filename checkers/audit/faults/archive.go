package faults

import (
	"os"
	"path/filepath"
	"strconv"
	"time"
)

// These need `deployed --archive`: the first with MinIO, and the others with a folder.
var archived = []episode{
	{"archive-hangs", func(s *scene) {
		pid, err := strconv.Atoi(string(s.read(filepath.Join(filepath.Dir(s.cluster.Path), "minio.pid"))))
		must(err)
		s.whileStopped(&member{Name: "minio", Pid: pid}, s.withoutArchive)
	}},
	{"archive-rots", func(s *scene) {
		s.spoilArchive(func(object, _ []byte) []byte {
			for at := s.random.IntN(len(object)); at < len(object); at += 1 + s.random.IntN(40_000) {
				object[at] ^= 1 << s.random.IntN(8)
			}
			return object
		})
	}},
	{"archive-swaps", func(s *scene) {
		s.spoilArchive(func(object, other []byte) []byte {
			return [][]byte{other, object[:len(object)/2], nil}[s.random.IntN(3)]
		})
	}},
}

// spoilArchive replaces every object for a while.
func (s *scene) spoilArchive(spoil func(object, other []byte) []byte) {
	paths, _ := filepath.Glob(filepath.Join(filepath.Dir(s.cluster.Path), "store/archive/*/*/*.[0-9]"))
	var last []byte
	for _, path := range paths {
		good := s.read(path)
		must(os.WriteFile(path, spoil(s.read(path), last), 0))
		defer func() { must(os.WriteFile(path, good, 0)) }()
		last = good
	}
	s.cluster.NoteReached("objects of the archive that were spoilt", uint64(len(paths)))
	s.withoutArchive()
}

// withoutArchive wants all nodes to start, which empties their caches, one to be rebuilt, and new transfers to be prompt.
// Every replica must vote. None is whole while it cannot read its objects.
func (s *scene) withoutArchive() {
	s.kill(s.nodes...)
	s.start(s.nodes...)
	s.meridian("status", "--wait", "serving", "--timeout-s", "90")
	s.meridian("status", "--wait", "healed", "--timeout-s", "90")
	s.kill(s.b)
	s.forget(s.b)
	s.start(s.b)
	s.meridian("status", "--wait", "serving", "--timeout-s", "90")
	s.meridian("status", "--wait", "healed", "--timeout-s", "90")
	s.dials.Patient.Store(true)
	defer s.dials.Patient.Store(false)
	from := s.cluster.Now()
	s.pause(12, 12)
	for _, node := range s.nodes {
		s.cluster.NotePause(node.Name, from, time.Second+slack, s.playing)
	}
}
