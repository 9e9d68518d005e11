package faults

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// status is what `meridian status --json` says.
type status struct {
	failed           bool
	Nodes            []nodeStatus
	Trouble, Healing string
	ShardsStopped    int `json:"shards_stopped"`
}

type nodeStatus struct {
	Name             string
	Serving, Retired bool
	Detours          map[string]string
	DiskTrouble      string `json:"disk_trouble"`
	SickBecause      string `json:"sick_because"`
	StandIns         int    `json:"stand_ins"`
}

// A claim is something true that status must say.
type claim struct {
	what   string
	isMade func(status) bool
}

var nothingWrong = claim{"all is whole, with no detour, sick disk or stand-in", func(st status) bool {
	return !st.failed && st.Trouble == "" && !slices.ContainsFunc(st.Nodes, func(n nodeStatus) bool {
		return len(n.Detours) > 0 || n.DiskTrouble != "" || n.StandIns > 0
	})
}}

func (s *scene) missed(m *member) claim {
	return claim{"every shard commits, but a node is missing", func(st status) bool {
		return !st.failed && !st.of(m).Serving && strings.Contains(st.Trouble, m.Name)
	}}
}

func (st status) of(m *member) nodeStatus {
	return st.Nodes[slices.IndexFunc(st.Nodes, func(n nodeStatus) bool { return n.Name == m.Name })]
}

func (f *fleet) status() status {
	out, err := f.command("status", "--json").Output()
	st := status{failed: err != nil}
	must(json.Unmarshal(out, &st))
	return st
}

// statusSays asks for some seconds, since a busy host may make one survey miss a node.
func (f *fleet) statusSays(c claim) {
	start, began := f.cluster.Now(), time.Now()
	st := f.status()
	for ; !c.isMade(st) && time.Since(began) < recovery/2; st = f.status() {
		time.Sleep(100 * time.Millisecond)
	}
	f.cluster.NoteStatus(start, c.what, c.isMade(st), fmt.Sprintf("%+v", st))
}
