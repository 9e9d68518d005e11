package client

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"meridian/checkers/audit/pb"
	"meridian/checkers/audit/record"
)

const (
	ledger = "/meridian.v1.Ledger/"
	admin  = "/meridian.v1.Admin/"
	// Longer than any pause that is injected, so that what a node says on waking is heard.
	patience        = 12 * time.Second
	closingPatience = 5 * time.Minute
)

// Try sends the request that e describes, with the weakest role that should suffice.
func (n *Node) Try(e record.Event) *record.Event {
	switch {
	case NeedsOperator(e):
		return n.TryAs(Operator, e)
	case e.Op == record.OpTransfer:
		return n.TryAs(Payer, e)
	}
	return n.TryAs(Auditor, e)
}

// NeedsOperator is whether a request is beyond the token of a stream.
func NeedsOperator(e record.Event) bool {
	if e.Op != record.OpTransfer {
		return e.Op == record.OpOpen
	}
	op := e.Transfer.Does()
	return op.Privileged || op.Kind.Amends()
}

// TryAs records the request with its answer, and returns the same.
func (n *Node) TryAs(role Role, request record.Event) *record.Event {
	return n.try(role, request, func() {})
}

// TryJournal calls midway after each part, once some commits have come.
func (n *Node) TryJournal(after record.Position, midway func()) *record.Event {
	return n.try(Auditor, record.Event{Op: record.OpJournal, After: after}, midway)
}

func (n *Node) try(role Role, request record.Event, midway func()) *record.Event {
	e, timeout := &request, patience
	if e.Closing || e.Op == record.OpPostings {
		timeout = closingPatience
	}
	ctx, cancel := context.WithTimeout(n.as(role), timeout)
	defer cancel()
	call := call{Node: n, ctx: ctx, e: e, midway: midway}
	e.Node, e.Result, e.Start = n.Name, record.OK, n.cluster.Now()
	e.Seen = n.cluster.Seen.claim(e.Start)
	call.send()
	if e.Result == record.Confirmed {
		n.cluster.Seen.observe(e.TS)
	}
	e.End = n.cluster.Now()
	n.cluster.out.Add(e)
	return e
}

// CutLinks replaces the node's simulated partition.
func (n *Node) CutLinks(to, from []uint32) error {
	ctx, cancel := context.WithTimeout(n.as(Operator), patience)
	defer cancel()
	request := &pb.CutLinksRequest{DropTo: to, DropFrom: from}
	return n.conn.Invoke(ctx, admin+"CutLinks", request, &pb.CutLinksReply{}, grpc.WaitForReady(true))
}

type call struct {
	*Node
	ctx    context.Context
	e      *record.Event
	midway func()
}

func (c call) send() {
	e := c.e
	at := &pb.ReadAt{Kind: pb.ReadAt_Kind(e.At), Nanos: e.Nanos}
	switch e.Op {
	case record.OpNow:
		if r := new(pb.Interval); c.unary(ledger+"Now", &pb.NowRequest{Seen: e.Seen}, r) {
			e.Earliest, e.Latest = r.Earliest, r.Latest
		}
	case record.OpOpen:
		request := &pb.OpenWalletsRequest{Currency: e.Terms.Currency, OpeningBalance: e.Terms.Opening,
			OverdraftLimit: e.Terms.Limit, Wallets: e.Wallets, Names: e.Names, Class: e.Class}
		if r := new(pb.OpenWalletsReply); c.unary(ledger+"OpenWallets", request, r) {
			if e.TS, e.Count = r.Timestamp, r.Created; e.Names != nil {
				e.Wallets = r.Wallets
			}
		}
	case record.OpTransfer:
		plain := toWire(e.Transfer)
		plain.Seen = e.Seen
		method, request := "Transfer", proto.Message(plain)
		if e.Transfer.Operation != nil {
			method, request = "Apply", operationToWire(e.Transfer, e.Seen)
		}
		if r := new(pb.TransferReply); c.unary(ledger+method, request, r) {
			if e.Result = record.Conflict; r.GetConflict() == nil {
				setOutcome(e, r.GetOutcome())
			}
		}
	case record.OpLookup:
		c.lookup()
	case record.OpRead:
		if r := new(pb.BalancesReply); c.unary(ledger+"Balances", &pb.BalancesRequest{Wallets: e.Wallets, At: at, Seen: e.Seen}, r) {
			e.TS, e.Balances = r.Timestamp, r.Balances
		}
	case record.OpWallets:
		c.wallets(at)
	case record.OpSettled:
		if r := new(pb.SettledBalancesReply); c.unary(ledger+"SettledBalances", &pb.SettledBalancesRequest{Wallets: e.Wallets, Seen: e.Seen}, r) {
			e.TS = r.Timestamp
			for _, b := range r.Balances {
				e.Balances = append(e.Balances, b.Balance)
				e.Doubts = append(e.Doubts, record.Doubt{Debits: int64(b.DebitsInDoubt), Credits: int64(b.CreditsInDoubt)})
			}
		}
	case record.OpHolds:
		c.holds(at)
	case record.OpFind:
		c.find(at)
	case record.OpResolve:
		if r := new(pb.NamesReply); c.unary(ledger+"Resolve", &pb.ResolveRequest{Names: e.Names, Wallets: e.Wallets, Seen: e.Seen}, r) {
			e.Named = named(r.Wallets)
		}
	case record.OpNames:
		c.names(at)
	case record.OpAdmin:
		// It names no group, so it would change nothing if it were let through.
		c.unary(admin+"Release", &pb.ReleaseRequest{}, &pb.ReleaseReply{})
	case record.OpStatement:
		request := &pb.StatementRequest{Wallet: e.Wallets[0], Period: period(e.After, at), Seen: e.Seen, WithReferences: e.Detailed}
		long(c, "Statement", request, func(part *pb.StatementPart) {
			for _, line := range part.Lines {
				e.Lines = append(e.Lines, record.Line{Position: position(line.Position), Change: line.Change, BalanceAfter: line.BalanceAfter})
				if e.Detailed {
					e.Details = append(e.Details, detailsOf(line))
				}
			}
		})
	case record.OpJournal:
		long(c, "Journal", &pb.JournalRequest{Period: period(e.After, at), Seen: e.Seen}, func(part *pb.JournalPart) {
			for _, commit := range part.Commits {
				t, posted := requestOf(commit.Transfer, commit.Operation)
				e.Commits = append(e.Commits, record.Commit{TS: commit.Timestamp, Transfer: t, Posted: posted})
			}
			if len(e.Commits) > 0 {
				c.midway()
			}
		})
	case record.OpPostings:
		long(c, "Postings", &pb.JournalRequest{Period: period(e.After, at)}, func(part *pb.PostingsPart) {
			for _, posting := range part.Postings {
				e.Wallets = append(e.Wallets, posting.Wallet)
				e.Lines = append(e.Lines, record.Line{Position: position(posting.Position), Change: posting.Change})
			}
		})
	case record.OpAudit:
		long(c, "Audit", &pb.AuditRequest{At: at, EveryBalance: e.Listing, Seen: e.Seen}, func(part *pb.AuditPart) {
			for _, run := range part.Balances {
				e.Wallets, e.Balances = append(e.Wallets, run.Wallets...), append(e.Balances, run.Balances...)
			}
			for _, t := range part.Totals {
				e.Totals = append(e.Totals, record.Total{Currency: t.Currency, Balance: t.Balance, Opening: t.OpeningBalance, Wallets: t.Wallets})
			}
		})
	}
}

func (c call) lookup() {
	e, r := c.e, new(pb.LookupReply)
	if !c.unary(ledger+"Lookup", &pb.LookupRequest{Owner: e.Transfer.Owner, Id: id(e.Transfer.Identity), Seen: e.Seen, WithRemainder: e.Detailed}, r) {
		return
	}
	switch r.State {
	case pb.LookupReply_STATE_NOTHING:
		e.Result, e.TS = record.Nothing, r.Timestamp
	case pb.LookupReply_STATE_PENDING:
		e.Result = record.Pending
	default:
		e.Found, _ = requestOf(r.Transfer, r.Operation)
		e.Remainder = remainderOf(e.Transfer.Owner, r.Remainder)
		setOutcome(e, r.Outcome)
	}
}

func (c call) unary(method string, request, reply proto.Message) bool {
	if path := paths[strings.TrimPrefix(method, ledger)]; c.e.HTTP && path != "" {
		return c.overHTTP(path, request, reply)
	}
	c.e.HTTP = false
	var trailer metadata.MD
	err := c.conn.Invoke(c.ctx, method, request, reply, grpc.Trailer(&trailer))
	if err != nil {
		setError(c.e, err, trailer)
	}
	return err == nil
}

type part[T any] interface {
	*T
	GetTimestamp() int64
	GetEnd() *pb.End
}

// long keeps the rows of an answer that is cut short, because they must be right too.
func long[T any, P part[T]](c call, method string, request proto.Message, take func(P)) {
	e := c.e
	stream, err := c.conn.NewStream(c.ctx, &grpc.StreamDesc{ServerStreams: true}, ledger+method)
	if err != nil {
		setError(e, err, nil)
		return
	}
	// A failure to send shows in the first receive.
	_, _ = stream.SendMsg(request), stream.CloseSend()
	e.Result = record.CutShort
	for parts := 0; ; parts++ {
		next := P(new(T))
		if err := stream.RecvMsg(next); err != nil {
			if err == io.EOF && e.Result != record.OK {
				c.cluster.Broken(c.Name, "%s was cut short without an error", method)
			} else if parts == 0 {
				setError(e, err, stream.Trailer())
			}
			return
		}
		if e.Result == record.OK || (e.TS != 0 && e.TS != next.GetTimestamp()) {
			c.cluster.Broken(c.Name, "%s at %d went on with a part at %d, having ended: %t",
				method, e.TS, next.GetTimestamp(), e.Result == record.OK)
		}
		e.TS = next.GetTimestamp()
		take(next)
		if end := next.GetEnd(); end != nil {
			e.Result, e.Count = record.OK, end.Rows
		}
	}
}

// setError believes only a node's own word, or a denial.
func setError(e *record.Event, err error, trailer metadata.MD) {
	code, failure := status.Code(err), new(pb.Failure)
	if words := trailer.Get("meridian-failure-bin"); len(words) > 0 && proto.Unmarshal([]byte(words[0]), failure) == nil {
		setFailure(e, failure)
	} else if code == codes.Unauthenticated || code == codes.PermissionDenied {
		e.Result, e.Detail = record.Denied, "denied"
	} else {
		e.Result, e.Detail = record.Unknown, code.String()
	}
}

func setFailure(e *record.Event, failure *pb.Failure) {
	if invalid := failure.GetInvalid(); invalid != nil {
		e.Result, e.Detail, e.Wallet = record.Invalid, strings.TrimPrefix(invalid.Kind.String(), "KIND_"), invalid.Wallet
		e.TS = invalid.Timestamp
	} else if refused := failure.GetRefused(); refused != nil {
		e.Result, e.Detail = record.Refused, strings.TrimPrefix(refused.Reason.String(), "REASON_")
	} else if failure.GetHalfApplied() != nil {
		e.Result, e.Detail = record.Unknown, "HALF_APPLIED"
	} else {
		e.Result, e.Detail = record.Unknown, "said so"
	}
}

func setOutcome(e *record.Event, outcome *pb.Outcome) {
	e.Result, e.TS = record.Confirmed, outcome.GetTimestamp()
	if outcome != nil && outcome.DeclinedWallet != nil {
		e.Result, e.Wallet = record.Declined, *outcome.DeclinedWallet
		e.Detail = strings.TrimPrefix(outcome.Reason.String(), "DECLINE_REASON_")
	}
}

func id(i record.Identity) *pb.TransferId { return &pb.TransferId{High: i.High, Low: i.Low} }

func identity(owner uint64, id *pb.TransferId) record.Identity {
	return record.Identity{Owner: owner, High: id.GetHigh(), Low: id.GetLow()}
}

func position(p *pb.Position) record.Position {
	return record.Position{TS: p.GetTimestamp(), Identity: identity(p.GetOwner(), p.GetId())}
}

func period(after record.Position, until *pb.ReadAt) *pb.Period {
	p := &pb.Period{Until: until}
	if after == record.EndOf(after.TS) {
		p.After = &pb.Period_AfterTimestamp{AfterTimestamp: after.TS}
	} else if after != (record.Position{}) {
		p.After = &pb.Period_AfterPosition{AfterPosition: &pb.Position{Timestamp: after.TS, Owner: after.Owner, Id: id(after.Identity)}}
	}
	return p
}

// toWire spells a transfer anew each time: legs in any order, and a default owner named or not.
func toWire(t *record.Transfer) *pb.Transfer {
	wire := &pb.Transfer{Id: id(t.Identity), Currency: t.Currency, Reference: t.Reference, Keys: shuffled(t.Keys), Metadata: t.Metadata}
	for _, i := range rand.Perm(len(t.Legs)) {
		wire.Legs = append(wire.Legs, &pb.Leg{Wallet: t.Legs[i].Wallet, Change: t.Legs[i].Change})
	}
	if t.Owner != DefaultOwner(t.Legs) || rand.N(2) == 0 {
		wire.Owner = proto.Uint64(t.Owner)
	}
	return wire
}

// DefaultOwner is the first debited wallet of sorted legs.
func DefaultOwner(legs []record.Leg) (owner uint64) {
	for _, leg := range legs {
		if leg.Change < 0 {
			owner = cmp.Or(owner, leg.Wallet)
		}
	}
	return owner
}

func fromWire(wire *pb.Transfer) *record.Transfer {
	t := &record.Transfer{Identity: identity(wire.GetOwner(), wire.GetId()), Currency: wire.GetCurrency(), Reference: wire.GetReference(),
		Keys: slices.Sorted(slices.Values(wire.GetKeys())), Metadata: wire.GetMetadata()}
	for _, leg := range wire.GetLegs() {
		t.Legs = append(t.Legs, record.Leg{Wallet: leg.Wallet, Change: leg.Change})
	}
	return t
}
