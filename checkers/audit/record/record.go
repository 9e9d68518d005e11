// Package record is what passes from the recorder to the checker: an Event for every try of every
// request, and for every fault. On disk it is gzipped JSON Lines, in any order.
package record

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"os"
	"slices"
)

type Op string

const (
	OpNow       Op = "now"
	OpOpen      Op = "open"
	OpTransfer  Op = "transfer"
	OpLookup    Op = "lookup"
	OpRead      Op = "read"
	OpStatement Op = "statement"
	OpJournal   Op = "journal"
	OpAudit     Op = "audit"
	OpAdmin     Op = "admin"
	OpWallets   Op = "wallets"
	OpSettled   Op = "settled"
	OpHolds     Op = "holds"
	OpPostings  Op = "postings" // All of them, in Wallets and Lines.
	OpFeed      Op = "feed"     // One part. Count numbers those of each consumer.
	OpFind      Op = "find"     // All pages, in Items.
	OpResolve   Op = "resolve"
	OpNames     Op = "names"   // All pages.
	OpWebhook   Op = "webhook" // The events of one delivery that had not come before. Count numbers them.
	OpExport    Op = "export"  // The rows, in Commits.
	OpReceipt   Op = "receipt" // One that finds nothing proves so above Earliest and up to Latest.
	// The rest are not requests.
	OpFault     Op = "fault"     // Detail names an episode.
	OpUncertain Op = "uncertain" // Node's error bound was over 10 ms from Start to End.
	OpServing   Op = "serving"   // Node must answer by End what it was sent from Start to Nanos.
	OpCutOff    Op = "cut-off"   // Node could reach no majority of any group from Start to End.
	OpPause     Op = "pause"     // From Start to End Node could keep a patient transfer waiting for Nanos at most.
	OpStatus    Op = "status"    // The Result is OK if `meridian status` said what Expect names, which was true.
	OpStep      Op = "step"      // From Start to End timestamps may have been off true time by Nanos.
	OpWriteOff  Op = "write-off" // One was ordered after Start.
	OpLoss      Op = "loss"      // A write-off may have lost what was decided from Start to End. The command named Commits as half applied.
	OpReached   Op = "reached"   // The nodes did what Detail names Count times.
	OpBroken    Op = "broken"    // Detail says what the recorder saw for itself to be wrong.
)

type Result string

const (
	OK        Result = "ok"
	Confirmed Result = "confirmed"
	Declined  Result = "declined"
	Conflict  Result = "conflict"
	Nothing   Result = "nothing"
	Pending   Result = "pending"
	CutShort  Result = "cut-short" // Some parts of a long answer came, but not its end.
	Refused   Result = "refused"
	Invalid   Result = "invalid"
	Denied    Result = "denied"
	Unknown   Result = "unknown"
)

func (r Result) IsOutcome() bool { return r == Confirmed || r == Declined }

// HadNoEffect is whether the node gave its word that the try changed nothing.
func (r Result) HadNoEffect() bool { return r == Refused || r == Invalid || r == Denied }

// Snapshot is the kind of a read, numbered as in ReadAt.
type Snapshot int32

const (
	Strong Snapshot = iota
	AtTimestamp
	Stale
	Unblocked
	Leased
)

type Identity struct{ Owner, High, Low uint64 }

type Leg struct {
	Wallet   uint64 `json:"W"`
	Change   int64  `json:"C"`
	Currency string `json:",omitzero"`
}

// A Transfer has its owner filled in and its legs sorted, however it was sent.
type Transfer struct {
	Identity
	Legs      []Leg
	Currency  string            `json:",omitzero"`
	Reference string            `json:",omitzero"`
	Operation *Operation        `json:",omitzero"`
	Keys      []string          `json:",omitzero"` // Sorted.
	Metadata  map[string]string `json:",omitzero"`
}

func (t *Transfer) Same(other *Transfer) bool {
	return t.Identity == other.Identity && t.Currency == other.Currency &&
		t.Reference == other.Reference && slices.Equal(t.Legs, other.Legs) && t.Does() == other.Does() && t.SameLabels(other)
}

func (t *Transfer) SameLabels(other *Transfer) bool {
	return slices.Equal(t.Keys, other.Keys) && maps.Equal(t.Metadata, other.Metadata)
}

type Position struct {
	TS int64
	Identity
}

func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.TS, q.TS), cmp.Compare(p.Owner, q.Owner),
		cmp.Compare(p.High, q.High), cmp.Compare(p.Low, q.Low))
}

// EndOf is the position after every commit at ts.
func EndOf(ts int64) Position {
	const last = ^uint64(0)
	return Position{ts, Identity{last, last, last}}
}

type Commit struct {
	TS int64
	*Transfer
	Posted []Leg `json:",omitzero"` // By an operation.
}

func (c Commit) Postings() []Leg {
	if c.Operation == nil {
		return c.Legs
	}
	return c.Posted
}

func (c Commit) Position() Position { return Position{c.TS, c.Identity} }

type Line struct {
	Position
	Change, BalanceAfter int64
}

type Terms struct {
	Currency       string
	Opening, Limit int64
}

// A Doubt is how far a settled balance may be from the snapshot's.
type Doubt struct{ Debits, Credits int64 }

type Total struct {
	Currency, Balance, Opening string
	Wallets                    uint64
}

// An Event's Start is read before the request is sent and its End after the answer has come. Both
// are on the recorder's clock, which is true time until another reference takes over.
type Event struct {
	Op         Op
	Node       string `json:",omitzero"`
	Streamed   bool   `json:",omitzero"`
	HTTP       bool   `json:",omitzero"`
	Start, End int64

	// The request.
	Transfer              *Transfer `json:",omitzero"` // A lookup asks for its identity.
	Wallets               []uint64  `json:",omitzero"` // For an audit, those listed in the answer.
	Terms                 Terms     `json:",omitzero"`
	At                    Snapshot  `json:",omitzero"`
	Nanos                 int64     `json:",omitzero"`
	Seen                  int64     `json:",omitzero"`
	After                 Position  `json:",omitzero"`
	Listing               bool      `json:",omitzero"`
	Partition, Partitions uint32    `json:",omitzero"`
	Key                   string    `json:",omitzero"`
	Names                 []string  `json:",omitzero"` // An opening of them has their Wallets as its answer.
	Class                 string    `json:",omitzero"`
	// A statement asks for details, and a lookup for what is left.
	Detailed bool `json:",omitzero"`
	// The transfer is sent to this node again and again, until it has an outcome.
	Patient bool `json:",omitzero"`
	// What must become of a request that is wrong on purpose: "denied", or an Invalid.Kind.
	Expect string `json:",omitzero"`
	// Its token is ended at about this time, so it may be denied.
	Ending bool `json:",omitzero"`
	// The last journal, from the beginning, when no transfer is in doubt any more.
	Closing bool `json:",omitzero"`

	// The answer.
	Result    Result     `json:",omitzero"`
	Detail    string     `json:",omitzero"` // The reason for a decline or a failure.
	TS        int64      `json:",omitzero"`
	Wallet    uint64     `json:",omitzero"` // The one that a decline or an Invalid names.
	Earliest  int64      `json:",omitzero"`
	Latest    int64      `json:",omitzero"`
	Count     uint64     `json:",omitzero"` // Wallets created, or the rows that `end` counts.
	Found     *Transfer  `json:",omitzero"`
	Posted    []Leg      `json:",omitzero"`
	States    []State    `json:",omitzero"`
	Doubts    []Doubt    `json:",omitzero"`
	Holds     []OpenHold `json:",omitzero"`
	Items     []Item     `json:",omitzero"`
	Balances  []int64    `json:",omitzero"`
	Lines     []Line     `json:",omitzero"`
	Commits   []Commit   `json:",omitzero"`
	Totals    []Total    `json:",omitzero"`
	Named     []Named    `json:",omitzero"`
	Details   []Details  `json:",omitzero"` // One for each of the Lines.
	Remainder *Remainder `json:",omitzero"`
}

// A Writer takes events from any goroutine. An event must not change once it is added.
type Writer struct {
	events chan *Event
	done   chan error
}

func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := &Writer{make(chan *Event, 1<<18), make(chan error)}
	go func() {
		zipped, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
		buffered := bufio.NewWriterSize(zipped, 1<<20)
		encoder := json.NewEncoder(buffered)
		var err error
		for event := <-w.events; event != nil; event = <-w.events {
			err = cmp.Or(err, encoder.Encode(event))
		}
		w.done <- errors.Join(err, buffered.Flush(), zipped.Close(), file.Close())
	}()
	return w, nil
}

func (w *Writer) Add(event *Event) { w.events <- event }

func (w *Writer) Close() error {
	w.events <- nil
	return <-w.done
}

func Read(path string) ([]*Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zipped, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	var events []*Event
	for decoder := json.NewDecoder(zipped); ; {
		event := new(Event)
		if err := decoder.Decode(event); err == io.EOF {
			return events, nil
		} else if err != nil {
			return nil, err
		}
		events = append(events, event)
	}
}
