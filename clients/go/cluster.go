package meridian

import (
	"fmt"
	"slices"
	"sync"

	"meridian.example/meridian/clients/go/pb"
)

const (
	triesInRegion   = 2
	triesBeforeSeed = 2
)

type hint struct {
	leader *node
	term   uint64
}

// A cluster knows which node to ask. Any is right, so this is only thrift. Until it has heard of the
// members, it takes the seeds for a cluster of one group.
type cluster struct {
	mu      sync.RWMutex
	members *pb.Members
	// nodes are only ever added.
	nodes, active []*node
	// seeds that are no member's address may be load balancers, and the only way in.
	seeds []*node
	// given are the nodes that are still at the address of a seed.
	given   map[*node]bool
	regions map[*node]uint32
	leaders map[uint32]hint
	home    *uint32
}

func (c *cluster) nextEpoch() uint32 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.members == nil {
		return 0
	}
	return c.members.Epoch + 1
}

// reachable lists the nodes that are not retired, and then the seeds.
func (c *cluster) reachable() []*node {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.Concat(c.active, c.seeds)
}

// namesOtherRetired reports whether a certificate is of a retired node that was not dialled. Its key may be a thief's.
func (c *cluster) namesOtherRetired(names []string, dialled *node) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for i, member := range c.members.GetNodes() {
		if member.Retired && c.nodes[i] != dialled && slices.Contains(names, fmt.Sprintf("node-%d.meridian", i)) {
			return true
		}
	}
	return false
}

func (c *cluster) learn(routes *pb.RoutesReply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.follow(routes.Members)
	for i := range min(len(routes.Groups), len(routes.Leaders), len(routes.Terms)) {
		group, leader, term := routes.Groups[i], int(routes.Leaders[i]), routes.Terms[i]
		if leader < len(c.nodes) && term >= c.leaders[group].term {
			c.leaders[group] = hint{c.nodes[leader], term}
		}
	}
}

func (c *cluster) follow(members *pb.Members) {
	isActive := func(member *pb.Member) bool { return !member.Retired }
	if members.GetRegions() == 0 || members.Groups == 0 || !slices.ContainsFunc(members.Nodes, isActive) ||
		c.members != nil && (members.ClusterId != c.members.ClusterId || members.Epoch <= c.members.Epoch) {
		return
	}
	c.members, c.active = members, nil
	clear(c.leaders)
	for i, member := range members.Nodes {
		if i == len(c.nodes) {
			added := newNode(member.Address)
			if at := slices.IndexFunc(c.seeds, func(n *node) bool { return n.address() == member.Address }); at >= 0 {
				added, c.seeds = c.seeds[at], slices.Concat(c.seeds[:at], c.seeds[at+1:])
				c.given[added] = true
			}
			added.isMember.Store(true)
			c.nodes, c.regions[added] = append(c.nodes, added), member.Region
		}
		if n := c.nodes[i]; n.address() != member.Address {
			if c.given[n] {
				c.seeds = append(c.seeds, newNode(n.address()))
				delete(c.given, n)
			}
			n.at.Store(new(member.Address))
		}
		if isActive(member) {
			c.active = append(c.active, c.nodes[i])
		}
	}
}

// groupOf is the same function as in the nodes.
func groupOf(members *pb.Members, wallet uint64) uint32 {
	mixed := (wallet ^ wallet>>30) * 0xbf58476d1ce4e5b9
	mixed = (mixed ^ mixed>>27) * 0x94d049bb133111eb
	mixed ^= mixed >> 31
	regions := uint64(members.Regions)
	region := wallet % regions
	inRegion := (uint64(members.Shards) - region + regions - 1) / regions
	return uint32((region + regions*((mixed>>32)*inRegion>>32)) % uint64(members.Groups))
}

// pick takes the leader, a node of its home region, or anyone. A read prefers the caller's region. Nodes that
// were tried go last, and before them their region once it has failed twice, since it may be cut off.
// A seed goes first once two tries have failed, since it may be the only way in.
func (c *cluster) pick(t *tries) *node {
	c.mu.RLock()
	defer c.mu.RUnlock()
	var group, home uint32
	if c.members != nil {
		group = groupOf(c.members, t.wallet)
		home = group % c.members.Regions
	}
	leader := c.leaders[group].leader
	prefersNearby := c.home != nil && !t.writes
	if leader != nil && t.failures == 0 && !leader.isShunned() && (!prefersNearby || c.regions[leader] == *c.home) {
		return leader
	}
	prefersSeed := len(t.tried) >= triesBeforeSeed
	// The lowest cost wins. Each entry counts for more than all that follow it.
	cost := func(n *node) []int {
		region, isMember := c.regions[n]
		var here, inRegion int
		for _, tried := range t.tried {
			here += count(tried == n)
			inRegion += count(c.regions[tried] == region)
		}
		return []int{
			count(n.isShunned()), here, count(isMember == prefersSeed), inRegion / triesInRegion,
			count(prefersNearby && region != *c.home), count(n != leader), count(region != home),
		}
	}
	start := int(group) % max(len(c.active), 1)
	nodes := slices.Concat(c.active[start:], c.active[:start], c.seeds)
	return slices.MinFunc(nodes, func(a, b *node) int { return slices.Compare(cost(a), cost(b)) })
}

func count(holds bool) int {
	if holds {
		return 1
	}
	return 0
}
