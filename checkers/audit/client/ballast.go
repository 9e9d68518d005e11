package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"

	"meridian/checkers/audit/pb"
	"meridian/checkers/audit/record"
)

const (
	ballastLegs   = 1000
	ballastAmount = 1 << 52
	ballastBatch  = 4
	// About 6 GB of log for each copy, which is twice what a node keeps.
	ballastMax = 400_000
)

// Ballast fills the nodes' disks far faster than a record could grow, so that faults meet log files
// that were recycled, and runs that were merged. It sends the largest transfers, from payers among
// `count` wallets from `first` who can never afford them. A decline is stored but changes no balance,
// so these are not recorded: one that moved money would be in the journal without a cause.
func (c *Cluster) Ballast(ctx context.Context, perSecond float64, first, count uint64) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(ballastMax/perSecond*float64(time.Second)))
	defer cancel()
	var senders sync.WaitGroup
	nodes := c.Nodes()
	gap := time.Duration(float64(time.Second) * ballastBatch * float64(len(nodes)) / perSecond)
	for _, node := range nodes {
		senders.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				node.sendBallast(ctx, gap, first, count)
			}
		})
	}
	senders.Wait()
}

// sendBallast returns when its stream breaks.
func (n *Node) sendBallast(until context.Context, gap time.Duration, first, count uint64) {
	ctx, cancel := context.WithCancel(n.as(Payer))
	defer cancel()
	defer context.AfterFunc(until, cancel)()
	wire, err := n.conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, ledger+"Exchange")
	if err != nil {
		return
	}
	var declined uint64
	var receiver sync.WaitGroup
	receiver.Go(func() {
		defer cancel()
		for a := new(pb.Answers); wire.RecvMsg(a) == nil; {
			declined += uint64(len(a.Declined.GetTags()))
		}
	})
	ticker := time.NewTicker(gap)
	defer ticker.Stop()
	for tag := uint64(0); ctx.Err() == nil; <-ticker.C {
		columns := &pb.TransferColumns{}
		for range ballastBatch {
			tag++
			columns.Tags, columns.LegCounts = append(columns.Tags, tag), append(columns.LegCounts, ballastLegs)
			columns.IdHigh, columns.IdLow = append(columns.IdHigh, rand.Uint64()), append(columns.IdLow, rand.Uint64())
			payer := first + rand.N(count-ballastLegs)
			columns.Wallets, columns.Changes = append(columns.Wallets, payer), append(columns.Changes, -(ballastLegs-1)*ballastAmount)
			for i := range uint64(ballastLegs - 1) {
				columns.Wallets, columns.Changes = append(columns.Wallets, payer+1+i), append(columns.Changes, ballastAmount)
			}
		}
		// A failure to send shows in the next receive.
		_ = wire.SendMsg(&pb.Batch{Transfers: columns})
	}
	receiver.Wait()
	n.cluster.out.Add(&record.Event{Op: record.OpReached, Detail: "declines of ballast", Count: declined})
}
