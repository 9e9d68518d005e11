package client

import (
	"math/rand/v2"
	"strings"

	"google.golang.org/protobuf/proto"

	"meridian/checkers/audit/pb"
	"meridian/checkers/audit/record"
)

// operationToWire gives the legs in any order.
func operationToWire(t *record.Transfer, seen int64) *pb.Operation {
	op := t.Does()
	wire := &pb.Operation{Id: id(t.Identity), Owner: proto.Uint64(t.Owner), Reference: t.Reference, Seen: seen, Keys: shuffled(t.Keys), Metadata: t.Metadata}
	if op.ValidUntil != 0 {
		wire.ValidUntil = proto.Int64(op.ValidUntil)
	}
	var legs []*pb.Operation_Leg
	for _, i := range rand.Perm(len(t.Legs)) {
		legs = append(legs, &pb.Operation_Leg{Wallet: t.Legs[i].Wallet, Change: t.Legs[i].Change, Currency: t.Legs[i].Currency})
	}
	var original *pb.Identity
	if op.Original != (record.Identity{}) {
		original = &pb.Identity{Owner: op.Original.Owner, Id: id(op.Original)}
		if op.Original.Owner == t.Owner && rand.N(2) == 0 {
			wire.Owner = nil
		}
	}
	switch op.Kind {
	case record.Pay:
		wire.Kind = &pb.Operation_Transfer_{Transfer: &pb.Operation_Transfer{Legs: legs, Refunds: original, Privileged: op.Privileged}}
	case record.Hold:
		hold := &pb.Operation_Hold{Legs: legs, Replaces: original, Expiry: &pb.Operation_Hold_ExpiresAt{ExpiresAt: op.ExpiresAt}}
		if op.ExpiresAt == 0 {
			hold.Expiry = &pb.Operation_Hold_ExpiresAfterNanos{ExpiresAfterNanos: op.ExpiresAfter}
		}
		wire.Kind = &pb.Operation_Hold_{Hold: hold}
	case record.Capture:
		wire.Kind = &pb.Operation_Capture_{Capture: &pb.Operation_Capture{Legs: legs, Hold: original, KeepRest: op.KeepRest, AllowTip: op.AllowTip}}
	case record.Void:
		wire.Kind = &pb.Operation_Void_{Void: &pb.Operation_Void{Hold: original}}
	default:
		wire.Kind = &pb.Operation_Amendment_{Amendment: amendmentToWire(t.Owner, op)}
	}
	return wire
}

func amendmentToWire(wallet uint64, op record.Operation) *pb.Operation_Amendment {
	wire := &pb.Operation_Amendment{Wallet: wallet}
	switch op.Kind {
	case record.SetLimit:
		wire.Change = &pb.Operation_Amendment_OverdraftLimit{OverdraftLimit: op.Limit}
	case record.SetStatus:
		wire.Change = &pb.Operation_Amendment_Status{Status: pb.WalletStatus(op.Status)}
	case record.SetCap:
		wire.Change = &pb.Operation_Amendment_MaxBalance{MaxBalance: op.Limit}
	case record.SetDebitLimit:
		wire.Change = &pb.Operation_Amendment_DebitLimit{DebitLimit: &pb.DebitLimit{Amount: op.Limit, WindowNanos: op.Window}}
	case record.RemoveCap:
		wire.Change = &pb.Operation_Amendment_RemoveLimit{RemoveLimit: pb.WalletLimit_WALLET_LIMIT_MAX_BALANCE}
	case record.RemoveDebitLimit:
		wire.Change = &pb.Operation_Amendment_RemoveLimit{RemoveLimit: pb.WalletLimit_WALLET_LIMIT_DEBIT_LIMIT}
	}
	return wire
}

func readAmendment(wire *pb.Operation_Amendment, op *record.Operation) {
	switch change := wire.Change.(type) {
	case *pb.Operation_Amendment_OverdraftLimit:
		op.Kind, op.Limit = record.SetLimit, change.OverdraftLimit
	case *pb.Operation_Amendment_Status:
		op.Kind, op.Status = record.SetStatus, record.Status(change.Status)
	case *pb.Operation_Amendment_MaxBalance:
		op.Kind, op.Limit = record.SetCap, change.MaxBalance
	case *pb.Operation_Amendment_DebitLimit:
		op.Kind, op.Limit, op.Window = record.SetDebitLimit, change.DebitLimit.Amount, change.DebitLimit.WindowNanos
	case *pb.Operation_Amendment_RemoveLimit:
		if op.Kind = record.RemoveDebitLimit; change.RemoveLimit == pb.WalletLimit_WALLET_LIMIT_MAX_BALANCE {
			op.Kind = record.RemoveCap
		}
	}
}

// requestOf gives the request that the ledger says it was sent, and if that is an operation, what it posts.
func requestOf(transfer *pb.Transfer, recorded *pb.RecordedOperation) (t *record.Transfer, posted []record.Leg) {
	if t = fromWire(transfer); recorded == nil {
		return t, nil
	}
	wire := recorded.Request
	op := &record.Operation{ValidUntil: wire.GetValidUntil()}
	var legs []*pb.Operation_Leg
	var original *pb.Identity
	switch kind := wire.GetKind().(type) {
	case *pb.Operation_Transfer_:
		op.Kind, legs, original, op.Privileged = record.Pay, kind.Transfer.Legs, kind.Transfer.Refunds, kind.Transfer.Privileged
	case *pb.Operation_Hold_:
		op.Kind, legs, op.ExpiresAt, op.ExpiresAfter = record.Hold, kind.Hold.Legs, kind.Hold.GetExpiresAt(), kind.Hold.GetExpiresAfterNanos()
		original = kind.Hold.Replaces
	case *pb.Operation_Capture_:
		op.Kind, legs, original, op.KeepRest = record.Capture, kind.Capture.Legs, kind.Capture.Hold, kind.Capture.KeepRest
		op.AllowTip = kind.Capture.AllowTip
	case *pb.Operation_Void_:
		op.Kind, original = record.Void, kind.Void.Hold
	case *pb.Operation_Amendment_:
		readAmendment(kind.Amendment, op)
	}
	op.Original = identity(original.GetOwner(), original.GetId())
	posted, t.Legs, t.Operation = t.Legs, nil, op
	for _, leg := range legs {
		t.Legs = append(t.Legs, record.Leg{Wallet: leg.Wallet, Change: leg.Change, Currency: leg.Currency})
	}
	return t, posted
}

func (c call) wallets(at *pb.ReadAt) {
	e, r := c.e, new(pb.WalletsReply)
	if !c.unary(ledger+"Wallets", &pb.WalletsRequest{Wallets: e.Wallets, At: at, Seen: e.Seen}, r) {
		return
	}
	e.TS = r.Timestamp
	for _, w := range r.Wallets {
		e.Balances = append(e.Balances, w.Posted)
		e.States = append(e.States, record.State{Held: w.Held, Limit: w.OverdraftLimit, Status: record.Status(w.Status),
			IsCapped: w.MaxBalance != nil, Cap: w.GetMaxBalance(), DebitLimit: w.DebitLimit.GetAmount(), Window: w.DebitLimit.GetWindowNanos()})
	}
}

func detailsOf(line *pb.StatementLine) record.Details {
	d := line.Details
	return record.Details{Kind: strings.TrimPrefix(d.GetKind().String(), "KIND_"), Reference: line.Reference,
		Counterparty: d.GetCounterparty(), HeldChange: d.GetHeldChange(), Original: identity(d.GetOriginal().GetOwner(), d.GetOriginal().GetId())}
}

func remainderOf(owner uint64, wire *pb.Remainder) *record.Remainder {
	if wire == nil {
		return nil
	}
	r := &record.Remainder{State: strings.TrimPrefix(wire.HoldState.String(), "HOLD_STATE_"), Captured: wire.GetCaptured(),
		Left: map[uint64]int64{}, Refunded: map[uint64]int64{}}
	if wire.ReplacedBy != nil {
		r.ReplacedBy = identity(owner, wire.ReplacedBy)
	}
	for _, leg := range wire.Legs {
		if leg.Left != 0 {
			r.Left[leg.Wallet] = leg.Left
		}
		if leg.Refunded != 0 {
			r.Refunded[leg.Wallet] = leg.Refunded
		}
	}
	return r
}

// holds reads every page.
func (c call) holds(at *pb.ReadAt) {
	e := c.e
	for request := (&pb.HoldsRequest{Wallet: e.Wallets[0], At: at, Seen: e.Seen}); ; {
		r := new(pb.HoldsReply)
		if !c.unary(ledger+"Holds", request, r) {
			return
		}
		e.TS = r.Timestamp
		for _, h := range r.Holds {
			e.Holds = append(e.Holds, record.OpenHold{Identity: identity(h.Hold.GetOwner(), h.Hold.GetId()), Amount: h.Amount, ExpiresAt: h.ExpiresAt})
		}
		if r.Next == nil {
			return
		}
		request.At, request.After = &pb.ReadAt{Kind: pb.ReadAt_KIND_TIMESTAMP, Nanos: e.TS}, r.Next
	}
}
