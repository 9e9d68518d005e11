package meridian

import (
	"context"
	"iter"

	"meridian.example/meridian/clients/go/pb"
)

// A FeedQuery chooses some of the feed. The zero value is all of it, for ever.
type FeedQuery struct {
	// After is the cursor of the last event that was handled. If set, it overrides AfterTime.
	After     Cursor
	AfterTime Timestamp
	// Partition is one of Partitions, counted from zero. They split the shards.
	Partition, Partitions uint32
	// Until, unless it is zero, is the watermark with which the feed ends.
	Until Timestamp
}

// An Event is an operation's outcome, an opening or a watermark. Skip one that is none of them.
type Event struct {
	// Timestamp is its place in the feed. A decline's may be above that of its outcome.
	Timestamp Timestamp
	Cursor    Cursor
	// Currency is that of the operation's owner, or of the wallets that were opened.
	Currency string
	Decided  *Found
	Opened   *Opening
	// Complete marks a watermark: nothing more comes at or below Timestamp.
	Complete bool
}

// An Opening has wallets of one group that were opened together.
type Opening struct {
	Wallets []uint64
	Terms   Terms
	// Names has those of the wallets that have one.
	Names []NamedWallet
}

// Feed yields each event once and in order, as it happens. After an error, call it again with the last cursor.
func (c *Client) Feed(ctx context.Context, query FeedQuery) iter.Seq2[Event, error] {
	return rowsOf(ctx, c, longRead[pb.FeedPart, Event]{
		period: Period{After: query.After},
		open: func(ctx context.Context, ledger pb.LedgerClient, rest Period) (pb.Ledger_FeedClient, error) {
			request := &pb.FeedRequest{Partition: query.Partition, Partitions: query.Partitions, Seen: c.seen.Load()}
			request.After = &pb.FeedRequest_AfterTimestamp{AfterTimestamp: int64(query.AfterTime)}
			if rest.After != "" {
				request.After = &pb.FeedRequest_AfterCursor{AfterCursor: string(rest.After)}
			}
			if query.Until != 0 {
				request.Until = new(int64(query.Until))
			}
			return ledger.Feed(ctx, request)
		},
		rows: func(part *pb.FeedPart) []Event {
			rows := make([]Event, len(part.Events))
			for i, event := range part.Events {
				rows[i] = decodeEvent(event)
			}
			return rows
		},
		cursor: func(row Event) Cursor { return row.Cursor },
	})
}

func decodeEvent(wire *pb.Event) Event {
	event := Event{Timestamp: Timestamp(wire.Timestamp), Cursor: Cursor(wire.Cursor), Currency: wire.Currency}
	switch kind := wire.Kind.(type) {
	case *pb.Event_Decided_:
		event.Decided = new(decodeFinal(kind.Decided))
	case *pb.Event_Opened_:
		event.Opened = &Opening{kind.Opened.Wallets, Terms{wire.Currency, kind.Opened.OpeningBalance, kind.Opened.OverdraftLimit}, decodeNames(kind.Opened.Names)}
	case *pb.Event_Complete_:
		event.Complete = true
	}
	return event
}
