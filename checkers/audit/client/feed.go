package client

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"meridian/checkers/audit/pb"
	"meridian/checkers/audit/record"
)

// A Consumer records one partition of the feed from its beginning. It often breaks off, in the middle
// of a part too, and resumes from its cursor on any node.
type Consumer struct {
	cluster *Cluster
	request *pb.FeedRequest
	parts   uint64
	place   atomic.Int64
	until   atomic.Int64
	ctx     context.Context
	stop    func()
	stopped chan struct{}
}

func (c *Cluster) Consume(partition, partitions uint32) *Consumer {
	f := &Consumer{cluster: c, request: &pb.FeedRequest{Partition: partition, Partitions: partitions}, stopped: make(chan struct{})}
	f.ctx, f.stop = context.WithCancel(context.Background())
	f.until.Store(math.MaxInt64)
	go func() {
		defer close(f.stopped)
		for ; f.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			f.read(c.Any())
		}
	}()
	return f
}

// Finish stops it at the first watermark above a timestamp, or fails once it has stood still for too long.
func (f *Consumer) Finish(until int64, patience time.Duration) error {
	f.until.Store(until)
	for {
		place := f.place.Load()
		select {
		case <-f.stopped:
			return nil
		case <-time.After(patience):
		}
		if f.place.Load() == place {
			f.stop()
			<-f.stopped
			return fmt.Errorf("the feed stays at %d, short of %d", place, until)
		}
	}
}

func (f *Consumer) read(n *Node) {
	ctx, cancel := context.WithCancel(n.as(Auditor))
	defer cancel()
	defer context.AfterFunc(f.ctx, cancel)()
	silence := time.AfterFunc(patience, cancel)
	defer silence.Stop()
	start, leaveAt := f.cluster.Now(), time.Now().Add(rand.N(4*time.Second))
	stream, err := n.conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, ledger+"Feed")
	if err != nil {
		return
	}
	// A failure to send shows in the first receive.
	_, _ = stream.SendMsg(f.request), stream.CloseSend()
	for leaving := false; !leaving; silence.Reset(patience) {
		part := new(pb.FeedPart)
		err := stream.RecvMsg(part)
		f.parts++
		e := &record.Event{Op: record.OpFeed, Node: n.Name, Start: start, End: f.cluster.Now(), Result: record.OK,
			Partition: f.request.Partition, Partitions: f.request.Partitions, Count: f.parts}
		if leaving = err != nil; leaving {
			if setError(e, err, stream.Trailer()); e.LostHistory() {
				f.request.After = &pb.FeedRequest_AfterTimestamp{AfterTimestamp: e.TS}
			}
		} else if leaving = len(part.Events) > 0 && time.Now().After(leaveAt); leaving {
			part.Events, e.Detail = part.Events[:1+rand.N(len(part.Events))], "and broken off"
		}
		for _, event := range part.Events {
			e.Items = append(e.Items, itemOf(event))
			f.request.After = &pb.FeedRequest_AfterCursor{AfterCursor: event.Cursor}
			if f.place.Store(event.Timestamp); event.GetComplete() != nil && event.Timestamp > f.until.Load() {
				f.stop()
				leaving = true
			}
		}
		f.cluster.out.Add(e)
	}
}

func itemOf(event *pb.Event) record.Item {
	item := record.Item{Place: event.Timestamp}
	if decided := event.GetDecided(); decided != nil {
		item.Decided = decidedOf(record.OpFeed, decided)
	} else if opened := event.GetOpened(); opened != nil {
		terms := record.Terms{Currency: event.Currency, Opening: opened.OpeningBalance, Limit: opened.OverdraftLimit}
		item.Opened = &record.Event{Op: record.OpFeed, Wallets: opened.Wallets, Terms: terms, Named: named(opened.Names)}
	}
	return item
}

func decidedOf(op record.Op, decided *pb.Event_Decided) *record.Event {
	e := &record.Event{Op: op}
	e.Found, e.Posted = requestOf(decided.Transfer, decided.Operation)
	setOutcome(e, decided.Outcome)
	return e
}
