package client

import (
	"context"
	"math/rand/v2"
	"time"

	"meridian/checkers/audit/pb"
)

// AskRoutes learns which groups each node believes that it leads. A silent node keeps its claim, so a
// frozen or deposed leader goes on getting its requests. No verdict rests on this file.
func (c *Cluster) AskRoutes() {
	for _, n := range c.Nodes() {
		go func() {
			ctx, cancel := context.WithTimeout(n.as(Auditor), time.Second)
			defer cancel()
			routes, leads := new(pb.RoutesReply), map[uint32]bool{}
			if n.conn.Invoke(ctx, ledger+"Routes", &pb.RoutesRequest{}, routes) != nil {
				return
			}
			for i, group := range routes.Groups {
				leads[group] = routes.Leaders[i] == n.Index
			}
			n.leads.Store(&leads)
		}()
	}
}

// LeaderOf is one of the nodes that claim the wallet's group, or else any node.
func (c *Cluster) LeaderOf(wallet uint64) *Node {
	group, nodes := c.GroupOf(wallet), c.Nodes()
	for _, i := range rand.Perm(len(nodes)) {
		if leads := nodes[i].leads.Load(); leads != nil && (*leads)[group] && nodes[i].Connected() {
			return nodes[i]
		}
	}
	return c.Any()
}

func (c *Cluster) Regions() uint64 { return uint64(c.shape.Regions) }

// GroupOf places a wallet as every client must: SplitMix64's finaliser picks a shard of its region.
func (c *Cluster) GroupOf(wallet uint64) uint32 {
	hash := (wallet ^ wallet>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	hash ^= hash >> 31
	regions := c.Regions()
	region := wallet % regions
	inRegion := (uint64(c.shape.Shards) - region + regions - 1) / regions
	shard := region + regions*((hash>>32)*inRegion>>32)
	return uint32(shard % uint64(c.shape.Groups))
}
