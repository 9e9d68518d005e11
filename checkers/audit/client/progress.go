package client

import (
	"context"
	"fmt"
	"time"

	"meridian/checkers/audit/pb"
)

// The documents name no time. This is short enough to catch a follower that stalled for 49 s.
const catchUpPatience = 30 * time.Second

// AwaitCaughtUp is for a healed cluster: every voter must come to apply what its leader has applied
// by now. Clients cannot see a follower that is stuck, until the day that it is needed.
func (c *Cluster) AwaitCaughtUp() error {
	type replica struct{ group, node uint32 }
	goals := map[uint32]uint64{}
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		applied, leaders := map[replica]uint64{}, map[uint32]*pb.GroupStatus{}
		for _, node := range c.Nodes() {
			for _, g := range node.Status(true).GetGroups() {
				applied[replica{g.Group, node.Index}] = g.AppliedIndex
				if g.Role == pb.GroupStatus_ROLE_LEADER {
					leaders[g.Group] = g
				}
			}
		}
		var behind error
		if len(leaders) < c.groups {
			behind = fmt.Errorf("only %d of %d groups have a leader", len(leaders), c.groups)
		}
		for group, leader := range leaders {
			if _, set := goals[group]; !set {
				goals[group] = leader.AppliedIndex
			}
			for _, voter := range leader.Voters {
				if at := applied[replica{group, voter}]; at < goals[group] {
					behind = fmt.Errorf("node %d stays at entry %d of group %d, short of %d", voter, at, group, goals[group])
				}
			}
		}
		if behind == nil || time.Since(began) > catchUpPatience {
			return behind
		}
	}
}

// Status is nil for a node that does not answer.
func (n *Node) Status(groups bool) *pb.NodeStatus {
	ctx, cancel := context.WithTimeout(n.as(Auditor), 2*time.Second)
	defer cancel()
	status := new(pb.NodeStatus)
	if n.conn.Invoke(ctx, admin+"Status", &pb.StatusRequest{Groups: groups}, status) != nil {
		return nil
	}
	return status
}
