// Package faults breaks a cluster made by `meridian up`, with signals and documented commands.
package faults

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"meridian/checkers/audit/client"
	"meridian/checkers/audit/load"
)

type member struct {
	Name    string
	Region  int
	Pid     int
	DataDir string `json:"data_dir"`
	Retired bool
	// Of a master.
	Serving bool
	Booked  json.Number `json:"booked_offset_ns"`
	killed  bool        // Its Pid may since have gone to another process.
}

// A fleet's methods panic with a failure, which ends the faults and is recorded.
type fleet struct {
	binary     string
	cluster    *client.Cluster
	dials      *load.Dials
	nodes      []*member // Without the retired.
	masters    []*member
	references []*member
	reboots    bool
	powerCuts  bool
	previous   string // The binary of the release before.
}

type failure struct{ error }

func must(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func (f *fleet) command(args ...string) *exec.Cmd {
	if slices.Contains([]string{"token", "cert", "upgrade"}, args[0]) {
		// Their flags follow a second word.
		return exec.Command(f.binary, append(args, "--cluster", f.cluster.Path)...)
	}
	return exec.Command(f.binary, append([]string{args[0], "--cluster", f.cluster.Path}, args[1:]...)...)
}

func (f *fleet) meridian(args ...string) []byte {
	command := f.command(args...)
	var complaint strings.Builder
	command.Stderr = &complaint
	out, err := command.Output()
	if err != nil {
		said := strings.TrimSpace(complaint.String())
		must(fmt.Errorf("meridian %s: %w: %s", strings.Join(args, " "), err, said[max(0, len(said)-400):]))
	}
	return out
}

// awaitWhole fails if a node has died by itself, since only an episode starts the ones it killed.
func (f *fleet) awaitWhole() {
	var status struct{ Nodes, Masters, References []*member }
	must(json.Unmarshal(f.meridian("status", "--wait", "whole", "--timeout-s", "90", "--json"), &status))
	f.nodes = slices.DeleteFunc(status.Nodes, func(m *member) bool { return m.Retired })
	f.masters, f.references = status.Masters, status.References
	file, err := f.cluster.File()
	must(err)
	for i, master := range file.Masters {
		f.masters[i].Region = master.Region
	}
	must(f.cluster.Refresh())
}

func (f *fleet) fault(m *member, kind ...string) {
	f.meridian(append([]string{"fault", m.Name}, kind...)...)
}

func (f *fleet) signal(m *member, signal syscall.Signal) {
	if m.Pid <= 0 {
		must(fmt.Errorf("%s has no process", m.Name))
	}
	if err := syscall.Kill(m.Pid, signal); err != nil {
		must(fmt.Errorf("%s had died by itself: %w", m.Name, err))
	}
}

func (f *fleet) kill(members ...*member) {
	for _, m := range members {
		f.signal(m, syscall.SIGKILL)
	}
	if f.powerCuts {
		for _, m := range members {
			defer f.cutDisk(m)()
		}
	}
	for _, m := range members {
		for !m.hasEnded() {
			time.Sleep(5 * time.Millisecond)
		}
		m.killed = true
	}
}

// hasEnded waits for its files to be closed too: then only the first thread's entry is left, or none.
func (m *member) hasEnded() bool {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", m.Pid))
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", m.Pid))
	return m.killed || len(threads) == 0 || (len(threads) == 1 && strings.Contains(string(stat), ") Z "))
}

func (f *fleet) start(members ...*member) {
	for _, m := range members {
		// Only nodes have a mark, and not if they were killed before they made it.
		if f.reboots && f.dropMark(m) == nil {
			f.cluster.NoteReached("starts that lost their mark, as in a reboot", 1)
		}
		f.startFrom(f.fileOf(m), m)
	}
}

// dropMark takes from a dead node what a reboot would: the proof that its disk has lost nothing.
func (f *fleet) dropMark(m *member) error {
	file, err := f.cluster.File()
	must(err)
	place := slices.IndexFunc(file.Nodes, func(n client.Process) bool { return n.Name == m.Name })
	return os.Remove(fmt.Sprintf("/dev/shm/meridian-%s-%d.mark", file.ID, place))
}

func (f *fleet) startFrom(file string, m *member) {
	// `up` names each process by its kind and a number.
	kind := strings.TrimRight(m.Name, "0123456789")
	logPath := filepath.Join(filepath.Dir(f.cluster.Path), "logs", m.Name+".log")
	log, err := os.OpenFile(logPath, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	must(err)
	command := exec.Command(f.binary, kind, "--cluster", file, "--name", m.Name)
	command.Stdout, command.Stderr = log, log
	// In our process group, a stopped node would be hung up on when our shell ends.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	must(command.Start())
	must(log.Close())
	m.Pid, m.killed = command.Process.Pid, false
	go command.Wait()
}

// awaitMasters returns when masters that have just been started take orders.
func (f *fleet) awaitMasters() {
	deadline := time.Now().Add(10 * time.Second)
	for _, m := range f.masters {
		for exec.Command(f.binary, "fault", "--cluster", f.cluster.Path, m.Name, "heal").Run() != nil && time.Now().Before(deadline) {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// rebootMasters restarts them without what they have heard of the nodes' disks.
func (f *fleet) rebootMasters() {
	file, err := f.cluster.File()
	must(err)
	f.kill(f.masters...)
	for _, m := range f.masters {
		must(os.Remove(fmt.Sprintf("/dev/shm/meridian-%s-%s.counts", file.ID, m.Name)))
	}
	f.start(f.masters...)
	f.awaitMasters()
}

// backUp copies a stopped node's folder, which is what a snapshot of its disk would hold.
func (f *fleet) backUp(m *member) {
	f.whileStopped(m, func() { f.copyFolder(m) })
}

func (f *fleet) copyFolder(m *member) {
	must(exec.Command("cp", "-a", m.DataDir, m.DataDir+".old").Run())
	if f.powerCuts {
		must(exec.Command("sync", "--file-system", m.DataDir).Run())
	}
}

func (f *fleet) whileStopped(m *member, meanwhile func()) {
	f.signal(m, syscall.SIGSTOP)
	defer f.signal(m, syscall.SIGCONT)
	time.Sleep(100 * time.Millisecond)
	await(unaidedPatience, m.Name+" to stand still", m.standsStill)
	meanwhile()
}

// standsStill is false while a thread is in the kernel, where it may yet rename or remove a file.
func (m *member) standsStill() bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", m.Pid))
	return !slices.ContainsFunc(threads, func(path string) bool {
		stat, err := os.ReadFile(path)
		return err == nil && !strings.Contains(string(stat), ") T ")
	})
}

// forget gives a dead node its backup, or an empty disk if it has none.
func (f *fleet) forget(m *member) {
	must(os.RemoveAll(m.DataDir))
	if err := os.Rename(m.DataDir+".old", m.DataDir); !os.IsNotExist(err) {
		must(err)
	}
}

func (f *fleet) node(m *member) *client.Node {
	nodes := f.cluster.Nodes()
	return nodes[slices.IndexFunc(nodes, func(n *client.Node) bool { return n.Name == m.Name })]
}

// cut has m drop what it sends to some nodes and what it hears from some. With none, it heals.
func (f *fleet) cut(m *member, to, from []*member) {
	indexes := func(members []*member) (all []uint32) {
		for _, m := range members {
			all = append(all, f.node(m).Index)
		}
		return all
	}
	must(f.node(m).CutLinks(indexes(to), indexes(from)))
}

func (f *fleet) isolate(m *member) {
	others := slices.DeleteFunc(slices.Clone(f.nodes), func(other *member) bool { return other == m })
	f.cut(m, others, others)
}

func (f *fleet) reconnect(members ...*member) {
	for _, m := range members {
		f.cut(m, nil, nil)
	}
}
