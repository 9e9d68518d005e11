package record

type Kind string

const (
	Pay              Kind = "pay"  // With an Original, a refund.
	Hold             Kind = "hold" // With an Original, a replacement.
	Capture          Kind = "capture"
	Void             Kind = "void"
	SetLimit         Kind = "limit"
	SetStatus        Kind = "status"
	SetCap           Kind = "cap"
	SetDebitLimit    Kind = "debit-limit"
	RemoveCap        Kind = "no-cap"
	RemoveDebitLimit Kind = "no-debit-limit"
)

func (k Kind) Amends() bool { return k != Pay && k != Hold && k != Capture && k != Void }

// Status is numbered as in WalletStatus.
type Status int32

const (
	Open Status = iota + 1
	DebitsFrozen
	Frozen
	Closed
	CreditsFrozen
)

// An Operation is what a request has besides the fields of a plain transfer.
type Operation struct {
	Kind         Kind
	Original     Identity `json:",omitzero"` // The hold, or what is refunded.
	Privileged   bool     `json:",omitzero"`
	KeepRest     bool     `json:",omitzero"`
	AllowTip     bool     `json:",omitzero"`
	ExpiresAt    int64    `json:",omitzero"`
	ExpiresAfter int64    `json:",omitzero"`
	ValidUntil   int64    `json:",omitzero"`
	Limit        int64    `json:",omitzero"` // On the overdraft, the balance or the debits.
	Window       int64    `json:",omitzero"`
	Status       Status   `json:",omitzero"`
}

// Does gives a plain transfer as an operation too.
func (t *Transfer) Does() Operation {
	if t.Operation == nil {
		return Operation{Kind: Pay}
	}
	return *t.Operation
}

// State is what a snapshot shows of a wallet besides its balance.
type State struct {
	Held, Limit        int64
	Status             Status
	IsCapped           bool  `json:",omitzero"`
	Cap                int64 `json:",omitzero"`
	DebitLimit, Window int64 `json:",omitzero"`
}

type Named struct {
	Wallet      uint64
	Name, Class string
}

// Details are those of a statement's line. Kind is named as in LineDetails.
type Details struct {
	Kind, Reference string
	Counterparty    uint64
	HeldChange      int64
	Original        Identity
}

// A Remainder is what a lookup says is left. State is named as in HoldState.
type Remainder struct {
	State          string
	Captured       int64
	Left, Refunded map[uint64]int64 // Without zeros.
	ReplacedBy     Identity
}

type OpenHold struct {
	Identity
	Amount, ExpiresAt int64
}

// An Item is one event of the feed: an outcome, an opening, or with neither a watermark.
type Item struct {
	Place   int64
	Decided *Event `json:",omitzero"` // As the answer to a lookup.
	Opened  *Event `json:",omitzero"` // As the request to open them.
}

// LostHistory is whether a consumer of the feed was told to read again from TS.
func (e *Event) LostHistory() bool { return e.Detail == "HISTORY_LOST" }

func (e *Event) IsHalfApplied() bool { return e.Detail == "HALF_APPLIED" }

func (e *Event) LacksOriginal() bool {
	return e.Detail == "UNKNOWN_HOLD" || e.Detail == "UNKNOWN_TRANSFER"
}
