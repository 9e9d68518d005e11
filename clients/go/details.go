package meridian

import (
	"context"
	"strings"

	"meridian.example/meridian/clients/go/pb"
)

// LineDetails say what an operation was, as one of its wallets sees it.
type LineDetails struct {
	// Kind is "transfer", "refund", "hold", "capture", "void" or "terms".
	Kind string
	// Counterparty is the wallet with the largest leg on the other side, if there is one.
	Counterparty *uint64
	HeldChange   int64
	// Original is the hold that it settles, or the transfer that it refunds.
	Original *Identity
}

// A Remainder says what has become of a hold, transfer or capture. No amount is negative.
type Remainder struct {
	// HoldState is "open", "captured", "voided", "expired" or "replaced". It is empty for anything but a hold.
	HoldState string
	// Captured is what a hold's captures have paid, if it has one currency.
	Captured *int64
	// Legs are a hold's debits, or the legs of anything else.
	Legs []LegRemainder
	// ReplacedBy is the id of the hold that has replaced it, which has the same owner.
	ReplacedBy *ID
}

// A LegRemainder says how much of a leg can still be captured or refunded, and how much has been refunded.
type LegRemainder struct {
	Wallet         uint64
	Left, Refunded int64
}

// Remainder says what is left of a hold, transfer or capture. It is nil unless one has been confirmed.
func (c *Client) Remainder(ctx context.Context, owner uint64, id ID) (*Remainder, error) {
	request := &pb.LookupRequest{Owner: owner, Id: id.encode(), Seen: c.seen.Load(), WithRemainder: true}
	reply, err := retry(ctx, c, tries{wallet: owner}, unary(c, pb.LedgerClient.Lookup, request))
	wire := reply.GetRemainder()
	if wire == nil {
		return nil, err
	}
	c.Observe(Timestamp(reply.GetOutcome().GetTimestamp()))
	found := &Remainder{Captured: wire.Captured}
	if wire.HoldState != pb.HoldState_HOLD_STATE_UNSPECIFIED {
		found.HoldState = spelled(wire.HoldState.String(), "HOLD_STATE_")
	}
	if wire.ReplacedBy != nil {
		found.ReplacedBy = new(decodeID(wire.ReplacedBy))
	}
	for _, leg := range wire.Legs {
		found.Legs = append(found.Legs, LegRemainder{leg.Wallet, leg.Left, leg.Refunded})
	}
	return found, nil
}

func decodeLineDetails(wire *pb.LineDetails) *LineDetails {
	if wire == nil {
		return nil
	}
	details := &LineDetails{spelled(wire.Kind.String(), "KIND_"), wire.Counterparty, wire.HeldChange, nil}
	if wire.Original != nil {
		details.Original = new(decodeIdentity(wire.Original))
	}
	return details
}

// spelled gives the name of an enum's value as the commands do.
func spelled(name, prefix string) string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(name, prefix)), "_", "-")
}
