package meridian

import (
	"context"
	"errors"
	"io"
	"math"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/clients/go/pb"
)

const (
	// linger is the least time between two batches to a busy node. An idle one is sent to at once.
	linger = 500 * time.Microsecond
	// walletsPerBatch keeps a batch well below gRPC's 4 MiB.
	walletsPerBatch = 8192
)

// An item is a transfer with its owner set, an operation, or else a read of balances.
type item struct {
	transfer  *Transfer
	operation *pb.Operation
	wallets   []uint64
	at        ReadAt
}

func (i *item) weight() int {
	if i.transfer != nil {
		return 1 + len(i.transfer.Legs)
	} else if i.operation != nil {
		// A batch may have only half as many operations as wallets.
		return 2 + max(len(legsOf(i.operation)), proto.Size(i.operation)/32)
	}
	return 1 + len(i.wallets)
}

// unanswered is what the end of its call means for an item that got no answer.
//
// A node ends a call for its token's end only once it has answered all that it took. One of 0.3.0 also
// ends it, at once, at the first plain transfer of a token that may send none.
func (i *item) unanswered(end *failure) *failure {
	if end.denial == codes.PermissionDenied && i.transfer == nil {
		return &failure{message: end.message}
	}
	return end
}

// An answer is final.
type answer struct {
	Snapshot
	err error
}

// A waiter is one try of an item.
type waiter struct {
	*item
	ctx context.Context
	end func(answer, *failure)
}

// A queue gathers tries for one node. Reads have their own, since a token may be denied only transfers.
type queue struct {
	mu         sync.Mutex
	waiters    []waiter
	isFlushing bool
	flying     int
}

// exchange sends an item until it has a final answer.
func (c *Client) exchange(ctx context.Context, t tries, it *item) (Snapshot, error) {
	final, err := retryStarted(ctx, c, t, func(ctx context.Context, n *node, end func(answer, *failure)) {
		w, q := waiter{it, ctx, end}, &n.reads
		if t.writes {
			q = &n.transfers
		}
		q.mu.Lock()
		q.waiters = append(q.waiters, w)
		if !q.isFlushing {
			q.isFlushing = true
			go c.flush(n, q)
		}
		q.mu.Unlock()
	})
	if err != nil {
		return Snapshot{}, err
	}
	c.Observe(final.Timestamp)
	return final.Snapshot, final.err
}

func (c *Client) flush(n *node, q *queue) {
	if n.room.isBusy() {
		time.Sleep(busyLinger)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.flying > 0 {
		q.mu.Unlock()
		time.Sleep(linger)
		q.mu.Lock()
	}
	for len(q.waiters) > 0 {
		end := 0
		for weight := 0; end < len(q.waiters) && weight < walletsPerBatch; end++ {
			weight += q.waiters[end].weight()
		}
		batch := q.waiters[:end]
		q.waiters = q.waiters[end:]
		q.flying++
		go func() {
			unanswered, f := c.send(n, batch)
			q.mu.Lock()
			q.flying--
			q.mu.Unlock()
			for _, w := range unanswered {
				w.end(answer{}, w.unanswered(f))
			}
		}()
	}
	q.waiters, q.isFlushing = nil, false
}

// send makes one Exchange call. It returns the tries that it has not answered, and why.
func (c *Client) send(n *node, waiters []waiter) (map[uint64]waiter, *failure) {
	batch := &pb.Batch{Transfers: &pb.TransferColumns{}, Reads: &pb.ReadColumns{}}
	waiting, now := make(map[uint64]waiter, len(waiters)), time.Now()
	var longest time.Duration
	for tag, w := range waiters {
		deadline, _ := w.ctx.Deadline()
		if w.ctx.Err() != nil {
			w.end(answer{}, unsent(n.late(0)))
			continue
		}
		waiting[uint64(tag)], longest = w, max(longest, deadline.Sub(now))
		w.addTo(batch, uint64(tag), uint32(min(max(deadline.Sub(now).Milliseconds(), 1), math.MaxUint32)), c.Seen())
	}
	ctx, cancel := context.WithTimeout(c.ctx, longest)
	defer cancel()
	defer c.watch(n, cancel)()
	stream, err := n.ledger().Exchange(ctx)
	if err != nil {
		return waiting, unsent(n.failed(err, nil))
	}
	// If these two fail, Recv says why.
	_ = stream.Send(batch)
	_ = stream.CloseSend()
	for {
		answers, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return waiting, n.malformed("it left a request unanswered")
		} else if err != nil {
			// A trailer would not speak for each of the call's items, so it is not read.
			return waiting, n.failed(err, nil)
		}
		n.heardAt.set(0)
		if !deliver(n, answers, waiting) {
			return waiting, n.malformed("its answers are malformed")
		}
	}
}

func (i *item) addTo(batch *pb.Batch, tag uint64, millisLeft uint32, seen Timestamp) {
	if i.operation != nil {
		batch.Operations = append(batch.Operations, &pb.BatchedOperation{Tag: tag, Operation: i.operation, MillisLeft: millisLeft})
		return
	}
	if t := i.transfer; t != nil {
		c := batch.Transfers
		high, low := t.ID.halves()
		c.Tags, c.MillisLeft = append(c.Tags, tag), append(c.MillisLeft, millisLeft)
		c.IdHigh, c.IdLow = append(c.IdHigh, high), append(c.IdLow, low)
		c.Owners, c.LegCounts = append(c.Owners, *t.Owner), append(c.LegCounts, uint32(len(t.Legs)))
		c.Seen = append(c.Seen, int64(seen))
		c.Currencies, c.References = append(c.Currencies, t.Currency), append(c.References, t.Reference)
		for _, leg := range t.Legs {
			c.Wallets, c.Changes = append(c.Wallets, leg.Wallet), append(c.Changes, leg.Change)
		}
		return
	}
	c := batch.Reads
	c.Tags, c.MillisLeft = append(c.Tags, tag), append(c.MillisLeft, millisLeft)
	c.WalletCounts, c.Wallets = append(c.WalletCounts, uint32(len(i.wallets))), append(c.Wallets, i.wallets...)
	c.AtKinds, c.AtNanos = append(c.AtKinds, i.at.kind), append(c.AtNanos, i.at.nanos)
	c.Seen = append(c.Seen, int64(seen))
}

// deliver takes the tries that are answered out of waiting. It reports whether the columns agree.
func deliver(n *node, answers *pb.Answers, waiting map[uint64]waiter) bool {
	give := func(tag uint64, a answer, f *failure) {
		if w, found := waiting[tag]; found {
			delete(waiting, tag)
			w.end(a, f)
		}
	}
	confirmed, declined, read := answers.Confirmed, answers.Declined, answers.Balances
	if len(confirmed.GetTimestamps()) != len(confirmed.GetTags()) ||
		len(declined.GetTimestamps()) != len(declined.GetTags()) || len(declined.GetWallets()) != len(declined.GetTags()) ||
		len(read.GetTimestamps()) != len(read.GetTags()) || len(read.GetCounts()) != len(read.GetTags()) {
		return false
	}
	for i, tag := range confirmed.GetTags() {
		give(tag, answer{Snapshot: Snapshot{Timestamp: Timestamp(confirmed.Timestamps[i])}}, nil)
	}
	for i, tag := range declined.GetTags() {
		at, reason := Timestamp(declined.Timestamps[i]), pb.DeclineReason_DECLINE_REASON_UNSPECIFIED
		if i < len(declined.Reasons) {
			reason = declined.Reasons[i]
		}
		give(tag, answer{Snapshot: Snapshot{Timestamp: at}, err: &DeclinedError{declined.Wallets[i], at, reasonName(reason)}}, nil)
	}
	for _, tag := range answers.Conflicts {
		give(tag, answer{err: ErrConflict}, nil)
	}
	balances := read.GetBalances()
	for i, tag := range read.GetTags() {
		size := int(read.Counts[i])
		if w, found := waiting[tag]; !found || size != len(w.wallets) || size > len(balances) {
			return false
		}
		give(tag, answer{Snapshot: Snapshot{Timestamp(read.Timestamps[i]), balances[:size:size]}}, nil)
		balances = balances[size:]
	}
	for _, alike := range answers.Failed {
		f := n.said(alike.Failure)
		for _, tag := range alike.Tags {
			give(tag, answer{}, f)
		}
	}
	return true
}
