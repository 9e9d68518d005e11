package meridian

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"meridian.example/meridian/clients/go/pb"
)

const (
	probeGap  = 100 * time.Millisecond
	routesGap = 500 * time.Millisecond
	// pollGap is short enough for an idle client to hear of a new node before the last old one is stopped.
	pollGap       = 5 * time.Second
	connectingMax = 10 * time.Second
	// seedStay keeps a younger link, since the failure may be of the one before it.
	seedStay     = 500 * time.Millisecond
	roundTripMax = 500 * time.Millisecond
)

// An instant is a time on the monotonic clock that goroutines share.
type instant struct{ sinceStart atomic.Int64 }

var start = time.Now()

func (i *instant) set(fromNow time.Duration) { i.sinceStart.Store(int64(time.Since(start) + fromNow)) }

func (i *instant) age() time.Duration { return time.Since(start) - time.Duration(i.sinceStart.Load()) }

// A node connects when it is first needed.
type node struct {
	at                              atomic.Pointer[string]
	shunnedUntil, heardAt, linkedAt instant
	isMember, wantsNewLink          atomic.Bool
	transfers, reads                queue
	room                            room

	mu   sync.Mutex
	link *link
	// greeting is the last first call on the link. It is nil if the node needs a new link.
	greeting  *greeting
	roundTrip time.Duration
	// calls are those that another node could take over.
	calls     map[*context.CancelFunc]struct{}
	isWatched bool
}

func newNode(address string) *node {
	n := &node{}
	n.at.Store(&address)
	return n
}

func (n *node) address() string { return *n.at.Load() }

// A link is replaced when its node falls silent or has moved. gRPC would go on using a connection that a firewall has forgotten.
type link struct {
	address string
	conn    *grpc.ClientConn
	close   context.CancelFunc
	// longReads keep it open after that, since some cannot move.
	longReads sync.WaitGroup
}

// A notingTransport takes any byte for a sign of life. On a slow link one message may take seconds, and
// the answer to a probe waits behind it.
type notingTransport struct {
	credentials.TransportCredentials
	node *node
}

func (t notingTransport) ClientHandshake(ctx context.Context, name string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return t.TransportCredentials.ClientHandshake(ctx, name, notingConn{raw, t.node})
}

func (t notingTransport) Clone() credentials.TransportCredentials {
	return notingTransport{t.TransportCredentials.Clone(), t.node}
}

type notingConn struct {
	net.Conn
	node *node
}

func (c notingConn) Read(into []byte) (int, error) {
	count, err := c.Conn.Read(into)
	if count > 0 {
		c.node.heardAt.set(0)
	}
	return count, err
}

type greeting struct {
	ended  chan struct{}
	failed *failure
}

func (n *node) shun(span time.Duration) { n.shunnedUntil.set(span) }

// blame also replaces a seed's link. That may be a balancer, which would give a new one to another node.
func (n *node) blame(span time.Duration) {
	n.shun(span)
	if !n.isMember.Load() && n.linkedAt.age() > seedStay {
		n.wantsNewLink.Store(true)
	}
}

func (n *node) isShunned() bool { return n.shunnedUntil.age() < 0 }

// ledger may be used once the node has been reached.
func (n *node) ledger() pb.LedgerClient {
	n.mu.Lock()
	defer n.mu.Unlock()
	return pb.NewLedgerClient(n.link.conn)
}

// lastingLedger stays connected until it is released, even if the node falls silent.
func (n *node) lastingLedger() (_ pb.LedgerClient, release func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.link.longReads.Add(1)
	return pb.NewLedgerClient(n.link.conn), n.link.longReads.Done
}

// relink needs the node's lock.
func (c *Client) relink(n *node) error {
	options := append([]grpc.DialOption{grpc.WithTransportCredentials(notingTransport{c.transportTo(n), n})}, c.dialOptions...)
	address := n.address()
	conn, err := grpc.NewClient("passthrough:///"+address, options...)
	if err != nil {
		return err
	}
	if old := n.link; old != nil {
		go func() {
			old.longReads.Wait()
			old.close()
		}()
	}
	ctx, cancel := context.WithCancel(c.ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	n.linkedAt.set(0)
	n.wantsNewLink.Store(false)
	n.link = &link{address: address, conn: conn, close: cancel}
	return nil
}

// reach waits until the node is known to answer, so that a dead one leaves no doubt.
func (c *Client) reach(ctx context.Context, n *node, limit time.Duration) *failure {
	greeting := c.greet(n)
	if greeting == nil {
		return nil
	}
	select {
	case <-greeting.ended:
		return greeting.failed
	case <-time.After(limit):
		// The greeting goes on, so a node that is merely far away serves a later try.
		return unsent(n.late(shunSilent))
	case <-ctx.Done():
		return unsent(n.late(0))
	}
}

// greet returns nil if the node needs no greeting.
func (c *Client) greet(n *node) *greeting {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.greeting != nil {
		select {
		case <-n.greeting.ended:
			if n.greeting.failed == nil && !n.wantsNewLink.Load() && n.link.conn.GetState() == connectivity.Ready {
				return nil
			}
		default:
			return n.greeting
		}
	}
	g := &greeting{ended: make(chan struct{})}
	if n.greeting == nil || n.wantsNewLink.Load() || n.link.address != n.address() {
		if err := c.relink(n); err != nil {
			g.failed = unsent(n.failed(err, nil))
			close(g.ended)
			return g
		}
	}
	n.greeting = g
	go func() {
		defer close(g.ended)
		began := time.Now()
		if f := c.askRoutes(n, connectingMax); f != nil {
			g.failed = unsent(f)
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		// Connecting takes about three round trips.
		n.roundTrip = min(time.Since(began)/3, roundTripMax)
		if time.Since(began) >= connectingMax && n.greeting == g {
			n.greeting = nil
		}
	}()
	return g
}

func (c *Client) askRoutes(n *node, limit time.Duration) *failure {
	ctx, cancel := context.WithTimeout(c.ctx, limit)
	defer cancel()
	c.routesAskedAt.set(0)
	var trailer metadata.MD
	request := &pb.RoutesRequest{MembersFromEpoch: new(c.cluster.nextEpoch())}
	routes, err := n.ledger().Routes(ctx, request, grpc.Trailer(&trailer))
	if err != nil {
		return n.failed(err, trailer)
	}
	n.heardAt.set(0)
	c.cluster.learn(routes)
	if routes.Sick {
		n.shun(shunSilent)
	}
	return nil
}

// watch calls cancel if the node falls silent before stop is called.
//
// A paused or cut-off node just goes quiet, and so does a healthy one whose shards are electing. So one
// that owes answers and says nothing is asked for its routes, which it answers from memory.
func (c *Client) watch(n *node, cancel context.CancelFunc) (stop func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.isWatched {
		n.isWatched, n.calls = true, map[*context.CancelFunc]struct{}{}
		go func() {
			for c.look(n) {
			}
		}()
	}
	n.calls[&cancel] = struct{}{}
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.calls, &cancel)
	}
}

// look reports whether the node still needs watching.
func (c *Client) look(n *node) bool {
	time.Sleep(probeGap)
	n.mu.Lock()
	isQuiet, limit := len(n.calls) > 0 && n.heardAt.age() > probeGap, silence+2*n.roundTrip
	n.mu.Unlock()
	// An overloaded node is slow, and probes would only add to its load.
	isOverloaded := n.room.isBusy() || n.room.isFull()
	isSilent := !isOverloaded && (isQuiet || c.routesAskedAt.age() > routesGap) && c.askRoutes(n, limit) != nil && n.heardAt.age() >= limit

	n.mu.Lock()
	defer n.mu.Unlock()
	if isSilent {
		n.shun(shunSilent)
		n.greeting = nil
		for cancel := range n.calls {
			(*cancel)()
		}
		clear(n.calls)
	}
	n.isWatched = len(n.calls) > 0
	return n.isWatched
}

// follow asks some node for changes now and then, until the client is closed.
func (c *Client) follow() {
	for turn := rand.IntN(1 << 16); ; {
		select {
		case <-c.ctx.Done():
			return
		case <-time.After(pollGap):
		}
		nodes := c.cluster.reachable()
		for range nodes {
			if n := nodes[turn%len(nodes)]; c.reach(c.ctx, n, patience) == nil && c.askRoutes(n, patience) == nil {
				// One that is sick may be cut off, and would then never tell of a change.
				turn += count(n.isShunned())
				break
			}
			turn++
		}
	}
}
