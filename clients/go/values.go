package meridian

import (
	"crypto/rand"
	"encoding/binary"
	"math/big"
	"time"

	"meridian.example/meridian/clients/go/pb"
)

// A Timestamp is nanoseconds of true time since 1970.
type Timestamp int64

// TimestampOf converts a time. Timestamps run from 1677 to 2262, and a time beyond them gives the first or the last.
// A write that has either as its expiry or deadline is invalid.
func TimestampOf(t time.Time) Timestamp { return Timestamp(t.Sub(time.Unix(0, 0))) }

// Time converts it to a time.
func (t Timestamp) Time() time.Time { return time.Unix(0, int64(t)) }

// An Interval contains true time.
type Interval struct{ Earliest, Latest Timestamp }

// An ID names a transfer among those of its owner. A UUID converts to it.
type ID [16]byte

// NewID makes a UUIDv7. Save it before the transfer is sent.
//
// Such ids rise with time, so a node need not search old history to know that one is new.
func NewID() (id ID) {
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16)
	rand.Read(id[6:])
	id[6], id[8] = 0x70|id[6]&0x0f, 0x80|id[8]&0x3f
	return id
}

// IDOf is the id that commands write as that number.
func IDOf(number uint64) ID { return decodeID(&pb.TransferId{Low: number}) }

// String gives the id in decimal, as commands print it. Exactly 32 digits could be a UUID, so they get a 0 in front.
func (id ID) String() string {
	digits := new(big.Int).SetBytes(id[:]).String()
	if len(digits) == 32 {
		return "0" + digits
	}
	return digits
}

func (id ID) halves() (high, low uint64) {
	return binary.BigEndian.Uint64(id[:8]), binary.BigEndian.Uint64(id[8:])
}

func (id ID) encode() *pb.TransferId {
	high, low := id.halves()
	return &pb.TransferId{High: high, Low: low}
}

func decodeID(wire *pb.TransferId) (id ID) {
	binary.BigEndian.PutUint64(id[:8], wire.GetHigh())
	binary.BigEndian.PutUint64(id[8:], wire.GetLow())
	return id
}

// A Leg is one wallet's change in minor units, such as cents. It is negative for a debit.
type Leg struct {
	Wallet uint64
	Change int64
}

// A Transfer is a movement of money. However often one owner and ID are sent, they have one outcome.
type Transfer struct {
	// ID must not be zero, so that transfers which lack one are not all taken for the first.
	ID ID
	// Legs are on 2 to 1,000 different wallets, and sum to zero.
	Legs []Leg
	// Owner is one of the legs' wallets. If nil, it is the lowest-numbered debited one.
	Owner *uint64
	// Currency, unless it is empty, is what the wallets that are not in Currencies must hold.
	Currency string
	// Reference is free text of up to 140 bytes.
	Reference string
	// Currencies names those of single wallets. The legs in each currency sum to zero.
	Currencies map[uint64]string
	// Refunds is the transfer or capture that it reverses part of. It then has that one's owner.
	Refunds *Identity
	// Privileged lets it pass a limit or a freeze, as a chargeback must. It takes a token that allows this.
	Privileged bool
	// ValidUntil, unless it is zero, is the last timestamp at which it may commit. Give the same on every try.
	ValidUntil Timestamp
	// Keys are what [Client.Find] finds it by, such as "order:17". It may have 16, of up to 128 bytes each.
	Keys []string
	// Metadata has at most 32 entries. With the keys they have at most 1,024 bytes.
	Metadata map[string]string
}

func decodeTransfer(wire *pb.Transfer) Transfer {
	legs := make([]Leg, len(wire.GetLegs()))
	for i, leg := range wire.GetLegs() {
		legs[i] = Leg{leg.Wallet, leg.Change}
	}
	return Transfer{ID: decodeID(wire.GetId()), Legs: legs, Owner: new(wire.GetOwner()), Currency: wire.GetCurrency(), Reference: wire.GetReference(), Keys: wire.GetKeys(), Metadata: wire.GetMetadata()}
}

// A Result is what [Client.Transfer] would have returned for one of many transfers.
type Result struct {
	Timestamp Timestamp
	Err       error
}

// A State says what is known of a transfer.
type State string

// The states of a transfer. After Nothing, a copy that is still on its way can commit only above the lookup's Timestamp.
const (
	Nothing   State = "nothing"
	Pending   State = "pending"
	Confirmed State = "confirmed"
	Declined  State = "declined"
)

// Found is the answer to a lookup. Only a confirmed or declined transfer has more than a State and a Timestamp.
type Found struct {
	State          State
	Transfer       Transfer
	Timestamp      Timestamp
	DeclinedWallet uint64
	// Reason is as in [DeclinedError].
	Reason string
	// Details is nil for a plain transfer.
	Details *Details
}

// Terms are what a wallet is opened with.
type Terms struct {
	Currency       string
	Balance        int64
	OverdraftLimit int64
}

// Opened says from when all the wallets exist, and how many were new. After a retry that may be too low.
type Opened struct {
	Timestamp Timestamp
	Created   uint64
}

// A ReadAt chooses a snapshot. The zero value is [Strong].
type ReadAt struct {
	kind  pb.ReadAt_Kind
	nanos int64
}

// Strong has every transfer that was confirmed before the read began.
func Strong() ReadAt { return ReadAt{} }

// At has exactly the transfers at or below a timestamp.
func At(t Timestamp) ReadAt { return ReadAt{pb.ReadAt_KIND_TIMESTAMP, int64(t)} }

// Stale is one that a nearby replica can serve: recent, or in an outage up to this old.
func Stale(age time.Duration) ReadAt { return ReadAt{pb.ReadAt_KIND_STALE, max(int64(age), 0)} }

// Unblocked is the newest that no undecided transfer holds up.
func Unblocked() ReadAt { return ReadAt{kind: pb.ReadAt_KIND_UNBLOCKED} }

// Leased is as fresh as Strong if the clocks that order transfers are right. It saves a round trip between regions.
func Leased() ReadAt { return ReadAt{kind: pb.ReadAt_KIND_LEASED} }

func (at ReadAt) encode() *pb.ReadAt { return &pb.ReadAt{Kind: at.kind, Nanos: at.nanos} }

// A Snapshot has balances in the order in which they were asked for.
type Snapshot struct {
	Timestamp Timestamp
	Balances  []int64
}

// A Cursor is the place after a row of a statement, journal or feed, as text that can be saved.
type Cursor string

// A Period is a stretch of the commit order. The zero value is everything confirmed so far.
type Period struct {
	// After is the cursor of the last row that was handled. If set, it overrides AfterTime.
	After Cursor
	// AfterTime is no place to resume from, since commits share timestamps.
	AfterTime Timestamp
	Until     ReadAt
}

func (p Period) encode() *pb.Period {
	wire := &pb.Period{After: &pb.Period_AfterTimestamp{AfterTimestamp: int64(p.AfterTime)}, Until: p.Until.encode()}
	if p.After != "" {
		wire.After = &pb.Period_AfterCursor{AfterCursor: string(p.After)}
	}
	return wire
}

// A Commit is a row of the journal.
type Commit struct {
	Timestamp Timestamp
	Transfer  Transfer
	Cursor    Cursor
	// Details is nil for a plain transfer.
	Details *Details
}

// A Posting is a row of a statement.
type Posting struct {
	Timestamp            Timestamp
	Owner                uint64
	ID                   ID
	Change, BalanceAfter int64
	Cursor               Cursor
	// These two are set only by [Client.NewestPostings] and [Client.StatementWithReferences].
	Reference string
	Details   *LineDetails
}

// A WalletBalance is a row of the list of every wallet.
type WalletBalance struct {
	Wallet   uint64
	Currency string
	Balance  int64
}

// A Total sums the wallets of one currency.
type Total struct {
	Wallets                 uint64
	Balance, OpeningBalance *big.Int
}

// An Audit has the totals of one snapshot, by currency.
type Audit struct {
	Timestamp Timestamp
	Totals    map[string]Total
}

// AddsUp reports whether each currency's balances sum to what its wallets were opened with.
func (a Audit) AddsUp() bool {
	for _, total := range a.Totals {
		if total.Balance.Cmp(total.OpeningBalance) != 0 {
			return false
		}
	}
	return a.Totals != nil
}
