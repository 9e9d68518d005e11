package client

import (
	"cmp"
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
		if len(leaders) < c.shape.Groups {
			behind = fmt.Errorf("only %d of %d groups have a leader", len(leaders), c.shape.Groups)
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

// AwaitNoPrepares is for a healed cluster without load.
func (c *Cluster) AwaitNoPrepares() error {
	return c.awaitEach(func(status *pb.NodeStatus) error {
		for _, g := range status.Groups {
			if g.OpenPrepares > 0 && g.Role >= pb.GroupStatus_ROLE_FOLLOWER {
				return fmt.Errorf("%s keeps %d Prepares of group %d open", status.Name, g.OpenPrepares, g.Group)
			}
		}
		return nil
	})
}

// AwaitEpoch wants every node that answers to follow one history, up to this epoch or beyond.
func (c *Cluster) AwaitEpoch(epoch uint32) error {
	digests := map[uint32]string{}
	return c.awaitEach(func(status *pb.NodeStatus) error {
		if digests[status.Epoch] = cmp.Or(digests[status.Epoch], status.HistoryDigest); digests[status.Epoch] != status.HistoryDigest {
			return fmt.Errorf("%s has another epoch %d", status.Name, status.Epoch)
		}
		if status.Epoch < epoch {
			return fmt.Errorf("%s stays at epoch %d, short of %d", status.Name, status.Epoch, epoch)
		}
		return nil
	})
}

func (c *Cluster) awaitEach(fault func(*pb.NodeStatus) error) error {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		var err error
		for _, node := range c.Nodes() {
			if status := node.Status(true); status != nil {
				err = cmp.Or(err, fault(status))
			}
		}
		if err == nil || time.Since(began) > catchUpPatience {
			return err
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
