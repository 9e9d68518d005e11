package meridian

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/big"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"meridian.example/meridian/clients/go/pb"
)

// A part is one message of a long answer.
type part[Wire any] interface {
	*Wire
	GetTimestamp() int64
	GetEnd() *pb.End
	GetStalled() bool
}

// A longRead says how to get one kind of long answer.
type longRead[Wire, Row any] struct {
	period Period
	open   func(context.Context, pb.LedgerClient, Period) (grpc.ServerStreamingClient[Wire], error)
	rows   func(*Wire) []Row
	// cursor is nil if the rows have no order, so that the answer cannot be resumed after the first.
	cursor func(Row) Cursor
}

// rowsOf follows a long answer to its end marker, over as many tries as it takes. The first part pins the
// timestamp, and a new try goes on after the last row. An error is the last thing that it yields.
func rowsOf[Wire, Row any, Part part[Wire]](ctx context.Context, c *Client, read longRead[Wire, Row]) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		period, t, deadline, mayMove := read.period, tries{wallet: rand.Uint64()}, time.Now().Add(c.timeout), true
		// try returns nil once there is nothing more to yield.
		try := func(n *node) *failure {
			if f := c.reach(ctx, n, min(t.grown(silence), time.Until(deadline))); f != nil {
				return f
			}
			call, cancel := context.WithCancel(ctx)
			defer cancel()
			stopWatching, timer := c.watch(n, cancel), time.AfterFunc(time.Until(deadline), cancel)
			defer stopWatching()
			defer timer.Stop()
			ledger, release := n.lastingLedger()
			defer release()
			stream, err := read.open(call, ledger, period)
			if err != nil {
				return n.failed(err, nil)
			}
			for received, hasBegun := uint64(0), false; ; timer.Reset(time.Until(deadline)) {
				wire, err := stream.Recv()
				if errors.Is(err, io.EOF) {
					return n.malformed("the answer has no end")
				} else if err != nil {
					f := n.failed(err, stream.Trailer())
					if hasBegun && mayMove && f.denial != codes.OK {
						// The token was good when the answer began. The next try shows the one that is in use now.
						f.permanent = nil
					}
					return f
				}
				hasBegun = true
				timer.Stop()
				n.heardAt.set(0)
				at, end, rows := Timestamp(Part(wire).GetTimestamp()), Part(wire).GetEnd(), read.rows(wire)
				c.Observe(at)
				period.Until, received = At(at), received+uint64(len(rows))
				if audit, ok := any(wire).(*pb.AuditPart); ok && end == nil {
					received += uint64(len(audit.Totals))
				}
				if end != nil && end.Rows != received {
					mayMove = false
					return n.malformed(fmt.Sprintf("it sent %d of %d rows", received, end.Rows))
				}
				if len(rows) > 0 && read.cursor == nil {
					mayMove = false
					stopWatching()
				} else if len(rows) > 0 {
					period.After = read.cursor(rows[len(rows)-1])
					t, mayMove = tries{wallet: t.wallet}, period.After != ""
				}
				for _, row := range rows {
					if !yield(row, nil) {
						return nil
					}
				}
				if end != nil {
					return nil
				}
				if len(rows) > 0 || !Part(wire).GetStalled() && t.earnsTime() {
					deadline = time.Now().Add(c.timeout)
				}
			}
		}
		for {
			n := c.cluster.pick(&t)
			f := try(n)
			if f == nil {
				return
			}
			if wait := t.failed(n, f); mayMove && !t.isRejected() && wait < time.Until(deadline) {
				select {
				case <-time.After(wait):
					continue
				case <-ctx.Done():
				case <-c.ctx.Done():
				}
			}
			yield(*new(Row), t.err(ctx))
			return
		}
	}
}

// Statement yields a wallet's postings in order. They are complete if it yields no error.
func (c *Client) Statement(ctx context.Context, wallet uint64, period Period) iter.Seq2[Posting, error] {
	return c.statement(ctx, wallet, period, false)
}

// StatementWithReferences is [Client.Statement] with each posting's reference and details, which costs a lookup for each.
func (c *Client) StatementWithReferences(ctx context.Context, wallet uint64, period Period) iter.Seq2[Posting, error] {
	return c.statement(ctx, wallet, period, true)
}

func (c *Client) statement(ctx context.Context, wallet uint64, period Period, references bool) iter.Seq2[Posting, error] {
	return rowsOf(ctx, c, longRead[pb.StatementPart, Posting]{
		period: period,
		open: func(ctx context.Context, ledger pb.LedgerClient, period Period) (pb.Ledger_StatementClient, error) {
			return ledger.Statement(ctx, &pb.StatementRequest{Wallet: wallet, Period: period.encode(), Seen: c.seen.Load(), WithReferences: references})
		},
		rows:   decodePostings,
		cursor: func(row Posting) Cursor { return row.Cursor },
	})
}

// NewestPostings returns up to count postings, newest first and with their references.
// For the next page, give the last one's cursor as before.
func (c *Client) NewestPostings(ctx context.Context, wallet uint64, count int, before Cursor) (rows []Posting, _ error) {
	if count <= 0 {
		return nil, invalid("MALFORMED", "the count of postings is %d, and must be positive", count)
	}
	for row, err := range rowsOf(ctx, c, longRead[pb.StatementPart, Posting]{
		period: Period{After: before},
		open: func(ctx context.Context, ledger pb.LedgerClient, rest Period) (pb.Ledger_StatementClient, error) {
			return ledger.Statement(ctx, &pb.StatementRequest{
				Wallet: wallet, Seen: c.seen.Load(), BeforeCursor: string(rest.After),
				NewestFirst: true, Limit: uint64(count - len(rows)), WithReferences: true,
			})
		},
		rows:   decodePostings,
		cursor: func(row Posting) Cursor { return row.Cursor },
	}) {
		if err != nil {
			return nil, err
		} else if rows = append(rows, row); len(rows) == count {
			break
		}
	}
	return rows, nil
}

func decodePostings(part *pb.StatementPart) []Posting {
	rows := make([]Posting, len(part.Lines))
	for i, line := range part.Lines {
		at := line.Position
		rows[i] = Posting{Timestamp(at.GetTimestamp()), at.GetOwner(), decodeID(at.GetId()), line.Change, line.BalanceAfter, Cursor(line.Cursor), line.Reference, decodeLineDetails(line.Details)}
	}
	return rows
}

// Journal yields every confirmed transfer in order. They are complete if it yields no error.
func (c *Client) Journal(ctx context.Context, period Period) iter.Seq2[Commit, error] {
	return rowsOf(ctx, c, longRead[pb.JournalPart, Commit]{
		period: period,
		open: func(ctx context.Context, ledger pb.LedgerClient, period Period) (pb.Ledger_JournalClient, error) {
			return ledger.Journal(ctx, &pb.JournalRequest{Period: period.encode(), Seen: c.seen.Load()})
		},
		rows: func(part *pb.JournalPart) []Commit {
			rows := make([]Commit, len(part.Commits))
			for i, commit := range part.Commits {
				rows[i] = Commit{Timestamp(commit.Timestamp), decodeTransfer(commit.Transfer), Cursor(commit.Cursor), decodeDetails(commit.Operation)}
			}
			return rows
		},
		cursor: func(row Commit) Cursor { return row.Cursor },
	})
}

func (c *Client) audit(ctx context.Context, at ReadAt, everyBalance bool, rows func(*pb.AuditPart) []WalletBalance) iter.Seq2[WalletBalance, error] {
	return rowsOf(ctx, c, longRead[pb.AuditPart, WalletBalance]{
		period: Period{Until: at},
		open: func(ctx context.Context, ledger pb.LedgerClient, period Period) (pb.Ledger_AuditClient, error) {
			return ledger.Audit(ctx, &pb.AuditRequest{At: period.Until.encode(), EveryBalance: everyBalance, Seen: c.seen.Load()})
		},
		rows: rows,
	})
}

// EveryBalance yields every wallet of one snapshot, in no order. After an error, discard what it gave.
func (c *Client) EveryBalance(ctx context.Context, at ReadAt) iter.Seq2[WalletBalance, error] {
	return c.audit(ctx, at, true, func(part *pb.AuditPart) (rows []WalletBalance) {
		for _, run := range part.Balances {
			for i := range min(len(run.Wallets), len(run.Balances)) {
				rows = append(rows, WalletBalance{run.Wallets[i], run.Currency, run.Balances[i]})
			}
		}
		return rows
	})
}

// Audit adds up all wallets in one snapshot.
func (c *Client) Audit(ctx context.Context, at ReadAt) (Audit, error) {
	var last *pb.AuditPart
	var totals []*pb.Total
	keep := func(part *pb.AuditPart) []WalletBalance {
		last, totals = part, append(totals, part.Totals...)
		return nil
	}
	for _, err := range c.audit(ctx, at, false, keep) {
		if err != nil {
			return Audit{}, err
		}
	}
	audit := Audit{Timestamp(last.Timestamp), map[string]Total{}}
	for _, total := range totals {
		balance, isNumber := new(big.Int).SetString(total.Balance, 10)
		opening, isNumberToo := new(big.Int).SetString(total.OpeningBalance, 10)
		if !isNumber || !isNumberToo {
			return Audit{}, fmt.Errorf("%w: a node sent a total that is not a number", ErrRefused)
		}
		audit.Totals[total.Currency] = Total{total.Wallets, balance, opening}
	}
	return audit, nil
}
