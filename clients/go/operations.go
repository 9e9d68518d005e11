package meridian

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/clients/go/pb"
)

// operationBytesMax is more than any valid operation takes.
const operationBytesMax = 32 << 10

// An Operation is a [Transfer], [Hold], [Capture], [Void] or [Amendment]. They all share their ids.
type Operation interface{ encode() *pb.Operation }

// An Identity names an operation.
type Identity struct {
	Owner uint64
	ID    ID
}

// A Hold reserves the debits of its legs. A token that may debit its owner can capture or void it.
// The fields that it shares with [Transfer] mean the same.
type Hold struct {
	ID   ID
	Legs []Leg
	// Owner is needed if all the legs are zero. It is the payer.
	Owner *uint64
	// Give one of these two. ExpiresAfter counts from the hold's own timestamp.
	ExpiresAt    Timestamp
	ExpiresAfter time.Duration
	Currencies   map[uint64]string
	ValidUntil   Timestamp
	Reference    string
	Keys         []string
	Metadata     map[string]string
	// Replaces is an open hold that ends as this one is placed. Its owner is then the default.
	Replaces *Identity
}

// A Capture posts held money.
type Capture struct {
	ID   ID
	Hold Identity
	// Legs may debit only the held wallets. Without any, it takes all that is left.
	Legs []Leg
	// KeepRest leaves the rest held. Otherwise that is freed.
	KeepRest   bool
	Currencies map[uint64]string
	ValidUntil Timestamp
	Reference  string
	// Owner is one of the wallets in Legs. By default it is the hold's owner.
	Owner    *uint64
	Keys     []string
	Metadata map[string]string
	// AllowTip lets the debits exceed what is left, if the funds allow.
	AllowTip bool
}

// A Void frees all that is left of a hold.
type Void struct {
	ID         ID
	Hold       Identity
	ValidUntil Timestamp
	Reference  string
	// Owner is one of the hold's wallets. By default it is the hold's owner.
	Owner    *uint64
	Keys     []string
	Metadata map[string]string
}

// An Amendment changes a wallet's terms. The wallet is its owner.
type Amendment struct {
	ID     ID
	Wallet uint64
	// Give one of these two, or one of the last three.
	OverdraftLimit *int64
	Status         Status
	ValidUntil     Timestamp
	Reference      string
	Keys           []string
	Metadata       map[string]string
	MaxBalance     *int64
	DebitLimit     *DebitLimit
	RemoveLimit    Limit
}

// A DebitLimit is the most that a wallet's held money and its debits in a rolling window may come to.
type DebitLimit struct {
	Amount int64
	Window time.Duration
}

// A Limit names one that an [Amendment] removes.
type Limit = pb.WalletLimit

// The limits that a wallet may have besides its overdraft.
const (
	LimitOnBalance = pb.WalletLimit_WALLET_LIMIT_MAX_BALANCE
	LimitOnDebits  = pb.WalletLimit_WALLET_LIMIT_DEBIT_LIMIT
)

func decodeDebitLimit(wire *pb.DebitLimit) *DebitLimit {
	if wire == nil {
		return nil
	}
	return &DebitLimit{wire.Amount, time.Duration(wire.WindowNanos)}
}

// A Status says what a wallet takes part in.
type Status = pb.WalletStatus

// The statuses of a wallet. Closed is for good, and needs a wallet with nothing posted or held.
const (
	Open          = pb.WalletStatus_WALLET_STATUS_OPEN
	DebitsFrozen  = pb.WalletStatus_WALLET_STATUS_DEBITS_FROZEN
	CreditsFrozen = pb.WalletStatus_WALLET_STATUS_CREDITS_FROZEN
	Frozen        = pb.WalletStatus_WALLET_STATUS_FROZEN
	Closed        = pb.WalletStatus_WALLET_STATUS_CLOSED
)

// Details are what a lookup, the journal and the feed add for anything but a plain transfer.
// The Transfer beside them has the legs that it posts, which may all be zero.
type Details struct {
	// Request is as it was sent.
	Request Operation
	// Currencies has that of each wallet.
	Currencies map[uint64]string
	// Held says by how much it changes what wallets have held.
	Held map[uint64]int64
}

// Apply returns no error only if the operation is confirmed. After [ErrUnknown], send the same one again.
func (c *Client) Apply(ctx context.Context, operation Operation) (Timestamp, error) {
	wire := operation.encode()
	// Any of these would spoil the batch that it shares with others.
	encoded, err := proto.Marshal(wire)
	switch legs := len(legsOf(wire)); {
	case decodeID(wire.Id) == ID{}:
		return 0, invalid("MALFORMED", "the operation has no id")
	case wire.Kind == nil:
		return 0, invalid("MALFORMED", "give a hold one expiry, and an amendment one change")
	case isClamped(wire.GetValidUntil()) || isClamped(wire.GetHold().GetExpiresAt()) || isClamped(wire.GetHold().GetExpiresAfterNanos()):
		return 0, invalid("MALFORMED", "a time must fit 64 bits of nanoseconds, which end in 2262")
	case legs > legsMax:
		return 0, invalid("LEG_COUNT", "a transfer has 2 to %d legs, not %d", legsMax, legs)
	case len(wire.Reference) > referenceBytesMax:
		return 0, invalid("REFERENCE_TOO_LONG", "the reference is longer than %d bytes", referenceBytesMax)
	case !labelsFit(wire):
		return 0, invalid("LABELS", "a write may have %d keys and %d entries of metadata, with %d bytes in all", keysMax, metadataMax, labelBytesMax)
	case err != nil:
		return 0, invalid("MALFORMED", "the reference, a key, the metadata or a currency is not UTF-8")
	case len(encoded) > operationBytesMax:
		return 0, invalid("CURRENCY_CODE", "a currency is a short code, such as EUR")
	}
	wire.Seen = c.seen.Load()
	outcome, err := c.exchange(ctx, tries{wallet: wire.GetOwner(), writes: true}, &item{operation: wire})
	return outcome.Timestamp, err
}

// ApplyMany is [Client.TransferMany] for any operations.
func (c *Client) ApplyMany(ctx context.Context, operations []Operation) []Result {
	return sendMany(ctx, operations, c.Apply)
}

// isClamped reports whether this is what [TimestampOf] or [time.Until] gives for a time that does not fit.
func isClamped(nanos int64) bool { return nanos == math.MaxInt64 || nanos == math.MinInt64 }

func legsOf(wire *pb.Operation) []*pb.Operation_Leg {
	return slices.Concat(wire.GetTransfer().GetLegs(), wire.GetHold().GetLegs(), wire.GetCapture().GetLegs())
}

// ownerOf is the lowest-numbered debited wallet, unless one is named. With neither it is nil, which a node rejects.
func ownerOf(named *uint64, legs []Leg) *uint64 {
	if named != nil {
		return new(*named)
	}
	var lowest *uint64
	for _, leg := range legs {
		if leg.Change < 0 && (lowest == nil || leg.Wallet < *lowest) {
			lowest = new(leg.Wallet)
		}
	}
	return lowest
}

func newOperation(id ID, owner *uint64, validUntil Timestamp, reference string, keys []string, metadata map[string]string) *pb.Operation {
	wire := &pb.Operation{Id: id.encode(), Owner: owner, Reference: reference, Keys: slices.Clone(keys), Metadata: maps.Clone(metadata)}
	if validUntil != 0 {
		wire.ValidUntil = new(int64(validUntil))
	}
	return wire
}

func encodeLegs(legs []Leg, currencies map[uint64]string, others string) []*pb.Operation_Leg {
	wire := make([]*pb.Operation_Leg, len(legs))
	for i, leg := range legs {
		wire[i] = &pb.Operation_Leg{Wallet: leg.Wallet, Change: leg.Change, Currency: cmp.Or(currencies[leg.Wallet], others)}
	}
	return wire
}

func (i Identity) encode() *pb.Identity { return &pb.Identity{Owner: i.Owner, Id: i.ID.encode()} }

func decodeIdentity(wire *pb.Identity) Identity {
	return Identity{wire.GetOwner(), decodeID(wire.GetId())}
}

func (t Transfer) isPlain() bool {
	return len(t.Currencies) == 0 && t.Refunds == nil && !t.Privileged && t.ValidUntil == 0 && len(t.Keys)+len(t.Metadata) == 0
}

func (t Transfer) encode() *pb.Operation {
	kind := &pb.Operation_Transfer{Legs: encodeLegs(t.Legs, t.Currencies, t.Currency), Privileged: t.Privileged}
	if t.Refunds != nil {
		kind.Refunds, t.Owner = t.Refunds.encode(), cmp.Or(t.Owner, &t.Refunds.Owner)
	}
	wire := newOperation(t.ID, ownerOf(t.Owner, t.Legs), t.ValidUntil, t.Reference, t.Keys, t.Metadata)
	wire.Kind = &pb.Operation_Transfer_{Transfer: kind}
	return wire
}

func (h Hold) encode() *pb.Operation {
	kind := &pb.Operation_Hold{Legs: encodeLegs(h.Legs, h.Currencies, "")}
	if h.Replaces != nil {
		kind.Replaces, h.Owner = h.Replaces.encode(), cmp.Or(h.Owner, &h.Replaces.Owner)
	}
	wire := newOperation(h.ID, ownerOf(h.Owner, h.Legs), h.ValidUntil, h.Reference, h.Keys, h.Metadata)
	switch {
	case h.ExpiresAt == 0:
		kind.Expiry = &pb.Operation_Hold_ExpiresAfterNanos{ExpiresAfterNanos: int64(h.ExpiresAfter)}
	case h.ExpiresAfter == 0:
		kind.Expiry = &pb.Operation_Hold_ExpiresAt{ExpiresAt: int64(h.ExpiresAt)}
	default:
		return wire
	}
	wire.Kind = &pb.Operation_Hold_{Hold: kind}
	return wire
}

func (c Capture) encode() *pb.Operation {
	wire := newOperation(c.ID, new(*cmp.Or(c.Owner, &c.Hold.Owner)), c.ValidUntil, c.Reference, c.Keys, c.Metadata)
	kind := &pb.Operation_Capture{Legs: encodeLegs(c.Legs, c.Currencies, ""), Hold: c.Hold.encode(), KeepRest: c.KeepRest, AllowTip: c.AllowTip}
	wire.Kind = &pb.Operation_Capture_{Capture: kind}
	return wire
}

func (v Void) encode() *pb.Operation {
	wire := newOperation(v.ID, new(*cmp.Or(v.Owner, &v.Hold.Owner)), v.ValidUntil, v.Reference, v.Keys, v.Metadata)
	wire.Kind = &pb.Operation_Void_{Void: &pb.Operation_Void{Hold: v.Hold.encode()}}
	return wire
}

func (a Amendment) encode() *pb.Operation {
	wire, kind := newOperation(a.ID, &a.Wallet, a.ValidUntil, a.Reference, a.Keys, a.Metadata), &pb.Operation_Amendment{Wallet: a.Wallet}
	switch {
	case count(a.OverdraftLimit != nil)+count(a.Status != 0)+count(a.MaxBalance != nil)+count(a.DebitLimit != nil)+count(a.RemoveLimit != 0) != 1:
		return wire
	case a.OverdraftLimit != nil:
		kind.Change = &pb.Operation_Amendment_OverdraftLimit{OverdraftLimit: *a.OverdraftLimit}
	case pb.WalletStatus_name[int32(a.Status)] != "" && a.Status != 0:
		kind.Change = &pb.Operation_Amendment_Status{Status: a.Status}
	case a.MaxBalance != nil:
		kind.Change = &pb.Operation_Amendment_MaxBalance{MaxBalance: *a.MaxBalance}
	case a.DebitLimit != nil:
		limit := &pb.DebitLimit{Amount: a.DebitLimit.Amount, WindowNanos: int64(a.DebitLimit.Window)}
		kind.Change = &pb.Operation_Amendment_DebitLimit{DebitLimit: limit}
	case a.RemoveLimit != 0:
		kind.Change = &pb.Operation_Amendment_RemoveLimit{RemoveLimit: a.RemoveLimit}
	default:
		return wire
	}
	wire.Kind = &pb.Operation_Amendment_{Amendment: kind}
	return wire
}

func decodeOperation(wire *pb.Operation) Operation {
	id, until, reference := decodeID(wire.GetId()), Timestamp(wire.GetValidUntil()), wire.GetReference()
	keys, metadata := wire.GetKeys(), wire.GetMetadata()
	var legs []Leg
	currencies := map[uint64]string{}
	for _, leg := range legsOf(wire) {
		if legs = append(legs, Leg{leg.Wallet, leg.Change}); leg.Currency != "" {
			currencies[leg.Wallet] = leg.Currency
		}
	}
	switch kind := wire.GetKind().(type) {
	case *pb.Operation_Transfer_:
		t := Transfer{id, legs, wire.Owner, "", reference, currencies, nil, kind.Transfer.Privileged, until, keys, metadata}
		if kind.Transfer.Refunds != nil {
			t.Refunds = new(decodeIdentity(kind.Transfer.Refunds))
		}
		return t
	case *pb.Operation_Hold_:
		at, after := Timestamp(kind.Hold.GetExpiresAt()), time.Duration(kind.Hold.GetExpiresAfterNanos())
		h := Hold{id, legs, wire.Owner, at, after, currencies, until, reference, keys, metadata, nil}
		if kind.Hold.Replaces != nil {
			h.Replaces = new(decodeIdentity(kind.Hold.Replaces))
		}
		return h
	case *pb.Operation_Capture_:
		return Capture{id, decodeIdentity(kind.Capture.Hold), legs, kind.Capture.KeepRest, currencies, until, reference, wire.Owner, keys, metadata, kind.Capture.AllowTip}
	case *pb.Operation_Void_:
		return Void{id, decodeIdentity(kind.Void.Hold), until, reference, wire.Owner, keys, metadata}
	case *pb.Operation_Amendment_:
		a := Amendment{ID: id, Wallet: kind.Amendment.Wallet, Status: kind.Amendment.GetStatus(), ValidUntil: until, Reference: reference, Keys: keys, Metadata: metadata}
		a.DebitLimit, a.RemoveLimit = decodeDebitLimit(kind.Amendment.GetDebitLimit()), kind.Amendment.GetRemoveLimit()
		switch change := kind.Amendment.Change.(type) {
		case *pb.Operation_Amendment_OverdraftLimit:
			a.OverdraftLimit = &change.OverdraftLimit
		case *pb.Operation_Amendment_MaxBalance:
			a.MaxBalance = &change.MaxBalance
		}
		return a
	}
	return nil
}

func decodeDetails(wire *pb.RecordedOperation) *Details {
	if wire == nil {
		return nil
	}
	details := &Details{decodeOperation(wire.Request), map[uint64]string{}, map[uint64]int64{}}
	for _, step := range wire.Steps {
		details.Currencies[step.Wallet] = step.Currency
		switch step.Action {
		case pb.RecordedOperation_Step_ACTION_RESERVE, pb.RecordedOperation_Step_ACTION_REPLACE:
			details.Held[step.Wallet] = step.Amount
		case pb.RecordedOperation_Step_ACTION_RELEASE:
			details.Held[step.Wallet] = -step.Amount
		}
	}
	return details
}

// reasonName spells a reason as the commands do.
func reasonName(reason pb.DeclineReason) string {
	return spelled(cmp.Or(reason, pb.DeclineReason_DECLINE_REASON_FUNDS).String(), "DECLINE_REASON_")
}
