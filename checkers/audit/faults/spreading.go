package faults

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/BurntSushi/toml"

	"meridian/checkers/audit/client"
)

// In these each node reads a cluster file of its own, so a new epoch can reach it only over the
// network. Each ends with a drained and stopped.
var spreading = []episode{
	{"spread-to-dead", func(s *scene) {
		s.withOwnFiles(func() { s.kill(s.b); s.succeed(s.a); s.pause(0.5, 2); s.start(s.b) })
	}},
	{"spread-to-stopped", func(s *scene) {
		s.withOwnFiles(func() { s.signal(s.b, syscall.SIGSTOP); s.succeed(s.a); s.signal(s.b, syscall.SIGCONT) })
	}},
	{"spread-to-old-disk", func(s *scene) {
		s.withOwnFiles(func() {
			s.backUp(s.b)
			old := s.read(s.fileOf(s.b))
			s.succeed(s.a)
			s.pause(0.2, 3)
			s.kill(s.b)
			s.forget(s.b)
			must(os.WriteFile(s.fileOf(s.b), old, 0o644))
			s.start(s.b)
		})
	}},
	{"spread-kill-all", func(s *scene) { s.withOwnFiles(s.killAllMidMove) }},
	{"spread-two-writers", func(s *scene) { s.withOwnFiles(s.twoWriters); s.kill(s.b) }},
}

func (f *fleet) ownFile(name string) string {
	return filepath.Join(filepath.Dir(f.cluster.Path), "hosts", name, "cluster.toml")
}

// copyFile makes a host's folder, where the file's relative paths lead to the same places.
func (f *fleet) copyFile(name string) string {
	folder := filepath.Dir(f.ownFile(name))
	must(os.RemoveAll(folder))
	must(os.MkdirAll(folder, 0o755))
	for _, shared := range []string{"secrets", "data"} {
		must(os.Symlink(filepath.Join("..", "..", shared), filepath.Join(folder, shared)))
	}
	must(os.WriteFile(f.ownFile(name), f.read(f.cluster.Path), 0o644))
	return f.ownFile(name)
}

// fileOf is the cluster file that m starts from.
func (f *fleet) fileOf(m *member) string {
	if _, err := os.Stat(f.ownFile(m.Name)); err == nil {
		return f.ownFile(m.Name)
	}
	return f.cluster.Path
}

func (f *fleet) read(path string) []byte {
	text, err := os.ReadFile(path)
	must(err)
	return text
}

func (f *fleet) epochIn(path string) uint32 {
	var file client.File
	must(toml.Unmarshal(f.read(path), &file))
	return file.Epoch
}

// withOwnFiles wants every node to learn of the change, and to have saved what it follows.
func (s *scene) withOwnFiles(change func()) {
	var sharing []*member
	for _, node := range s.nodes {
		if s.fileOf(node) == s.cluster.Path {
			s.copyFile(node.Name)
			sharing = append(sharing, node)
		}
	}
	s.kill(sharing...)
	s.start(sharing...)
	s.meridian("status", "--wait", "settled", "--timeout-s", "90")

	change()
	epoch := s.epochIn(s.cluster.Path)
	must(s.cluster.Refresh())
	must(s.cluster.AwaitEpoch(epoch))
	s.meridian("status", "--wait", "settled", "--timeout-s", "90")
	must(s.cluster.AwaitEpoch(epoch))
	for _, node := range s.nodes {
		if saved := s.epochIn(s.fileOf(node)); saved < epoch {
			s.cluster.Broken(node.Name, "it follows epoch %d, and has saved only %d", epoch, saved)
		}
	}
	s.pause(1, 1)
	s.kill(s.a)
}

// succeed adds a node beside m, and drains m.
func (s *scene) succeed(m *member) {
	s.meridian("add-node", "--region", fmt.Sprint(m.Region), "--no-wait")
	s.meridian("drain", m.Name, "--no-wait")
}

// killAllMidMove spares only the new node. The others must have saved the epochs that they were given.
func (s *scene) killAllMidMove() {
	s.succeed(s.a)
	s.pause(0, 0.5)
	s.kill(s.nodes...)
	for _, node := range s.nodes {
		if saved, made := s.epochIn(s.fileOf(node)), s.epochIn(s.cluster.Path); saved < made {
			s.cluster.Broken(node.Name, "it was given epoch %d, and had saved only %d", made, saved)
		}
	}
	s.start(s.nodes...)
}

// twoWriters races two drains, each from a copy of its own. One may be refused, and is made again.
func (s *scene) twoWriters() {
	s.meridian("add-node", "--region", fmt.Sprint(s.a.Region), "--no-wait")
	s.meridian("add-node", "--region", fmt.Sprint(s.b.Region), "--no-wait")
	drain := func(file string, m *member) error {
		return exec.Command(s.binary, "drain", "--cluster", file, m.Name, "--no-wait").Run()
	}
	other := s.copyFile("second-operator")
	var racing sync.WaitGroup
	var refusedA, refusedB error
	racing.Go(func() { refusedA = drain(s.cluster.Path, s.a) })
	racing.Go(func() { refusedB = drain(other, s.b) })
	racing.Wait()
	if refusedA != nil && refusedB != nil {
		must(fmt.Errorf("both of two drains were refused: %w", refusedA))
	} else if refusedA != nil {
		must(drain(s.cluster.Path, s.a))
	} else if refusedB != nil {
		must(drain(other, s.b))
	}
	if s.epochIn(other) > s.epochIn(s.cluster.Path) {
		must(os.Rename(other, s.cluster.Path))
	}
}
