package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"meridian/checkers/audit/pb"
	"meridian/checkers/audit/record"
)

const (
	queueMax      = 1 << 15
	unansweredMax = 1 << 17
	batchMax      = 2048
	// A node that answers pings but leaves an item this long has dropped it.
	itemPatience = 40 * time.Second
)

// An Exchange keeps a batch stream open to one node.
type Exchange struct {
	node   *Node
	role   Role
	queue  chan item
	closed atomic.Bool
}

type item struct {
	event *record.Event
	done  func(*record.Event)
}

func (n *Node) OpenExchange(role Role) *Exchange {
	x := &Exchange{node: n, role: role, queue: make(chan item, queueMax)}
	go func() {
		for ; !x.closed.Load(); time.Sleep(10 * time.Millisecond) {
			x.runStream()
		}
	}()
	return x
}

// Close has it open no further stream.
func (x *Exchange) Close() { x.closed.Store(true) }

// Try queues a transfer or a read, or says that it cannot. If it can, done is called once: with nil
// if the request was never sent.
func (x *Exchange) Try(e record.Event, done func(*record.Event)) bool {
	select {
	case x.queue <- item{&e, done}:
		return true
	default:
		return false
	}
}

type stream struct {
	*Exchange
	wire grpc.ClientStream

	mutex      sync.Mutex
	unanswered map[uint64]item
	tag        uint64
	heard      time.Time
	end        error
}

func (x *Exchange) runStream() {
	ctx, cancel := context.WithCancel(x.node.as(x.role))
	defer cancel()
	wire, err := x.node.conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, ledger+"Exchange")
	if err != nil {
		for len(x.queue) > 0 {
			(<-x.queue).done(nil)
		}
		return
	}
	s := &stream{Exchange: x, wire: wire, unanswered: map[uint64]item{}, heard: time.Now()}
	var running sync.WaitGroup
	for _, task := range []func(context.Context){s.send, s.receive, s.watch} {
		running.Go(func() { task(ctx); cancel() })
	}
	running.Wait()
	result, detail := record.Unknown, "stream ended"
	if status.Code(s.end) == codes.Unauthenticated {
		// The node has then answered all that it took.
		result, detail = record.Denied, "denied"
	}
	for tag := range s.unanswered {
		s.finish(tag, x.node.cluster.Now(), func(e *record.Event) { e.Result, e.Detail = result, detail })
	}
}

func (s *stream) send(ctx context.Context) {
	for pinged := time.Now(); ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
		batch := &pb.Batch{Transfers: &pb.TransferColumns{}, Reads: &pb.ReadColumns{}, Ping: time.Since(pinged) > time.Second}
		s.mutex.Lock()
		items := min(len(s.queue), batchMax, unansweredMax-len(s.unanswered))
		for range items {
			next := <-s.queue
			s.tag++
			s.unanswered[s.tag] = next
			next.event.Node, next.event.Streamed, next.event.Start = s.node.Name, true, s.node.cluster.Now()
			next.event.Seen = s.node.cluster.Seen.claim(next.event.Start)
			addTo(batch, s.tag, next.event)
		}
		s.mutex.Unlock()
		for _, column := range []*[]int64{&batch.Transfers.Seen, &batch.Reads.Seen} {
			if len(*column) > 0 && slices.Max(*column) == 0 {
				*column = nil
			}
		}
		if batch.Ping {
			pinged = time.Now()
		}
		if (items > 0 || batch.Ping) && s.wire.SendMsg(batch) != nil {
			<-ctx.Done() // The receiver learns why the stream has ended.
			return
		}
	}
}

func addTo(batch *pb.Batch, tag uint64, e *record.Event) {
	if e.Op == record.OpRead {
		c := batch.Reads
		c.Tags, c.WalletCounts = append(c.Tags, tag), append(c.WalletCounts, uint32(len(e.Wallets)))
		c.Wallets, c.Seen = append(c.Wallets, e.Wallets...), append(c.Seen, e.Seen)
		c.AtKinds, c.AtNanos = append(c.AtKinds, pb.ReadAt_Kind(e.At)), append(c.AtNanos, e.Nanos)
		return
	}
	if t := e.Transfer; t.Operation != nil || len(t.Keys)+len(t.Metadata) > 0 {
		batch.Operations = append(batch.Operations, &pb.BatchedOperation{Tag: tag, Operation: operationToWire(e.Transfer, e.Seen)})
		return
	}
	c, t := batch.Transfers, e.Transfer
	c.Tags, c.LegCounts = append(c.Tags, tag), append(c.LegCounts, uint32(len(t.Legs)))
	c.Owners, c.IdHigh, c.IdLow = append(c.Owners, t.Owner), append(c.IdHigh, t.High), append(c.IdLow, t.Low)
	c.Currencies, c.References = append(c.Currencies, t.Currency), append(c.References, t.Reference)
	c.Seen = append(c.Seen, e.Seen)
	for _, leg := range toWire(t).Legs {
		c.Wallets, c.Changes = append(c.Wallets, leg.Wallet), append(c.Changes, leg.Change)
	}
}

func (s *stream) receive(context.Context) {
	for {
		a := new(pb.Answers)
		if s.end = s.wire.RecvMsg(a); s.end != nil {
			return
		}
		s.node.cluster.Seen.observe(a.Confirmed.GetTimestamps()...)
		end := s.node.cluster.Now()
		s.mutex.Lock()
		s.heard = time.Now()
		s.mutex.Unlock()
		for i, tag := range a.Confirmed.GetTags() {
			s.finish(tag, end, func(e *record.Event) { e.Result, e.TS = record.Confirmed, a.Confirmed.Timestamps[i] })
		}
		for i, tag := range a.Declined.GetTags() {
			s.finish(tag, end, func(e *record.Event) {
				setOutcome(e, &pb.Outcome{Timestamp: a.Declined.Timestamps[i], DeclinedWallet: &a.Declined.Wallets[i], Reason: a.Declined.Reasons[i]})
			})
		}
		for _, tag := range a.Conflicts {
			s.finish(tag, end, func(e *record.Event) { e.Result = record.Conflict })
		}
		rest := a.Balances.GetBalances()
		for i, tag := range a.Balances.GetTags() {
			balances := rest[:a.Balances.Counts[i]]
			rest = rest[len(balances):]
			s.finish(tag, end, func(e *record.Event) { e.Result, e.TS, e.Balances = record.OK, a.Balances.Timestamps[i], balances })
		}
		for _, failed := range a.Failed {
			for _, tag := range failed.Tags {
				s.finish(tag, end, func(e *record.Event) { setFailure(e, failed.Failure) })
			}
		}
	}
}

func (s *stream) finish(tag uint64, end int64, answer func(*record.Event)) {
	s.mutex.Lock()
	it, owed := s.unanswered[tag]
	delete(s.unanswered, tag)
	s.mutex.Unlock()
	if !owed {
		s.node.cluster.Broken(s.node.Name, "the stream answered tag %d, which it did not owe", tag)
		return
	}
	answer(it.event)
	it.event.End = end
	// These take locks that the whole load shares. On a busy host the reader would fall behind, and blame the node.
	go func() {
		s.node.cluster.out.Add(it.event)
		it.done(it.event)
	}()
}

// watch returns when the stream should be given up.
func (s *stream) watch(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
		s.mutex.Lock()
		silent, dropped, cutoff := time.Since(s.heard) > patience, 0, s.node.cluster.Now()-int64(itemPatience)
		for _, it := range s.unanswered {
			if it.event.Start < cutoff {
				dropped++
			}
		}
		s.mutex.Unlock()
		if dropped > 0 && !silent {
			s.node.cluster.Broken(s.node.Name, "a live stream left %d items unanswered for %v", dropped, itemPatience)
		}
		if dropped > 0 || silent {
			return
		}
	}
}
