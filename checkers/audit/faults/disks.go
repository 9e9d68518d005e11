package faults

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"meridian/checkers/audit/load"
	"meridian/checkers/audit/record"
)

// These need a file system for each node, as `deployed --disks` makes them.
var ownDisks = []episode{
	{"power-flickers", func(s *scene) {
		// Most cuts fall in the recovery from the one before.
		for range 8 {
			s.kill(s.nodes...)
			s.start(s.nodes...)
			s.pause(0.05, 4*s.random.Float64())
		}
	}},
	{"power-cut-in-surge", func(s *scene) {
		s.dials.Surge.Store(true)
		s.pause(0.3, 1)
		s.cutPower(s.nodes...)
		s.dials.Surge.Store(false)
		s.start(s.nodes...)
	}},
	{"one-disk-full", func(s *scene) {
		defer s.fill(s.a, 100<<20)()
		s.othersServe(recovery, 15, s.a)
	}},
	{"all-disks-full", (*scene).allDisksFull},
	{"no-byte-left", (*scene).noByteLeft},
	// These two need `--trust-disks`, and no operator.
	{"trusted-power-cut-kills-one", func(s *scene) {
		s.cutPower(s.nodes...)
		s.boot(s.without(s.a)...)
		s.paysAgain()
		s.boot(s.a)
	}},
	{"trusted-laggard", func(s *scene) {
		// Only a and b have the last commits. Then b, after a power cut, meets c.
		s.castNeighbours()
		s.isolate(s.c)
		s.pause(2, 3)
		s.kill(s.a, s.b)
		s.reconnect(s.c)
		s.boot(s.b)
		s.paysAgain()
		s.boot(s.a)
	}},
}

// disk is where m's own file system is mounted. It refuses any other, since that is about to be broken.
func (m *member) disk() string {
	folder := filepath.Dir(m.DataDir)
	var stat unix.Stat_t
	must(unix.Stat(folder, &stat))
	image, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/loop/backing_file", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	if string(image) != folder+".img\n" {
		must(fmt.Errorf("%s is not on a disk that `deployed --disks` made", m.DataDir))
	}
	return folder
}

// cutDisk stops a node's ext4 without writing its cache or its journal. Once the node has ended, remount
// brings back what had reached the device.
func (f *fleet) cutDisk(m *member) (remount func()) {
	const shutdown, noLogFlush = 0x8004587d, 2
	if m.DataDir == "" {
		return func() {}
	}
	folder := m.disk()
	canary, err := os.CreateTemp(folder, "unsynced")
	must(err)
	must(unix.IoctlSetPointerInt(int(canary.Fd()), shutdown, noLogFlush))
	_ = canary.Close()
	return func() {
		await(recovery, "the disk to be unused", func() bool { return unix.Unmount(folder, 0) == nil })
		must(exec.Command("mount", "-o", "loop", folder+".img", folder).Run())
		if os.Remove(canary.Name()) != nil {
			f.cluster.NoteReached("power cuts that lost a file which was not synced", 1)
		}
	}
}

// fill takes all of a node's disk but so many bytes.
func (f *fleet) fill(m *member, left int64) (free func()) {
	var stat unix.Statfs_t
	must(unix.Statfs(m.disk(), &stat))
	filler, err := os.CreateTemp(m.disk(), "filler")
	must(err)
	// The node may take some of it first.
	if err := unix.Fallocate(int(filler.Fd()), 0, 0, int64(stat.Bavail)*stat.Bsize-left); err != unix.ENOSPC {
		must(err)
	}
	must(filler.Sync())
	must(filler.Close())
	return func() { must(os.Remove(filler.Name())) }
}

// allDisksFull wants transfers refused and reads served, also after a restart, and payments once there is room.
func (s *scene) allDisksFull() {
	defer s.paysAgain()
	for _, m := range s.nodes {
		defer s.fill(m, 100<<20)()
	}
	onlyReads := func() {
		s.timed("DISK_FULL", func() bool {
			return s.node(s.b).Try(record.Event{Op: record.OpTransfer, Transfer: load.Between(11, 12)}).Detail == "DISK_FULL"
		})
		s.pause(3, 3)
		s.timed("an audit", func() bool { return s.node(s.b).Try(record.Event{Op: record.OpAudit}).Result == record.OK })
	}
	onlyReads()
	s.kill(s.nodes...)
	s.start(s.nodes...)
	onlyReads()
}

// noByteLeft has another program take the reserves too. A node may then exit, but nothing may be lost.
func (s *scene) noByteLeft() {
	var frees []func()
	for _, m := range s.nodes {
		frees = append(frees, s.fill(m, 0))
	}
	s.pause(6, 6)
	alive := slices.DeleteFunc(slices.Clone(s.nodes), (*member).hasEnded)
	s.cluster.NoteReached("nodes that ended with no byte left", uint64(len(s.nodes)-len(alive)))
	s.kill(alive...)
	for _, free := range frees {
		free()
	}
	s.start(s.nodes...)
	s.paysAgain()
}
