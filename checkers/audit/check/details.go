package check

// What docs/payments.md says of statements and lookups.

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"meridian/checkers/audit/record"
)

func (c *checker) details(e *record.Event) {
	if !e.Detailed || !c.require(Details, len(e.Details) == len(e.Lines), e, "details for each line") {
		return
	}
	for i, line := range e.Lines {
		s, got := c.story(line.Identity), e.Details[i]
		if s.commit == nil {
			continue
		}
		t, op := s.commit.Transfer, s.commit.Transfer.Does()
		want := record.Details{Kind: kindOf(op), Reference: t.Reference, HeldChange: s.held[e.Wallets[0]], Original: op.Original, Counterparty: got.Counterparty}
		for o, steps := c.original(op.Original), 0; o != nil && op.Kind != record.Pay && steps < 16; o, steps = c.original(o.Does().Original), steps+1 {
			want.Reference = cmp.Or(want.Reference, o.Reference)
		}
		legs := t.Legs
		if op.Kind == record.Capture {
			legs = s.commit.Posted
		} else if o := c.original(op.Original); o != nil && op.Kind == record.Void {
			legs = o.Legs
		}
		c.require(Details, got == want && c.isCounterparty(got.Counterparty, e.Wallets[0], moved(legs)), e, []any{line, got, want, legs})
	}
}

func kindOf(op record.Operation) string {
	if op.Kind == record.Pay && op.Original != (record.Identity{}) {
		return "REFUND"
	}
	return cmp.Or(map[record.Kind]string{record.Pay: "TRANSFER", record.Hold: "HOLD", record.Capture: "CAPTURE", record.Void: "VOID"}[op.Kind], "TERMS")
}

// isCounterparty takes any of the largest legs on the other side, and anything for a wallet that is on neither.
func (c *checker) isCounterparty(other, own uint64, legs amounts) bool {
	against := func(id uint64) int64 {
		if c.wallet(id).terms.Currency != c.wallet(own).terms.Currency {
			return 0
		}
		return legs[id] * int64(cmp.Compare(0, legs[own]))
	}
	return !slices.ContainsFunc(slices.Collect(maps.Keys(legs)), func(id uint64) bool { return against(id) > against(other) })
}

// remainder wants what was left at some moment during the lookup.
func (c *checker) remainder(e *record.Event) {
	o := c.original(e.Transfer.Identity)
	if !e.Detailed || e.Result != record.Confirmed || o == nil || o.Does().Kind == record.Void || o.Does().Kind.Amends() {
		return
	}
	if o.Does().Kind == record.Pay && o.Does().Original != (record.Identity{}) && e.Remainder == nil {
		return // A refund has none.
	}
	start, end := max(o.TS, c.truth.earliest(e.Start)), c.truth.latest(e.End)
	moments := []int64{start, o.expiry + 1}
	for _, draw := range o.draws {
		moments = append(moments, draw.TS)
	}
	c.require(Details, e.Remainder != nil && slices.ContainsFunc(moments, func(ts int64) bool {
		return start <= ts && ts <= end && reflect.DeepEqual(*e.Remainder, o.remainderAt(ts))
	}), e, []any{e.Remainder, o.remainderAt(start)})
}

func (o *original) remainderAt(ts int64) record.Remainder {
	r := record.Remainder{State: "UNSPECIFIED", Left: amounts{}, Refunded: amounts{}}
	left, isHold := o.leftAt(record.EndOf(ts)), o.Does().Kind == record.Hold
	for _, draw := range o.draws {
		if draw.TS > ts {
			break
		}
		if draw.Does().Kind == record.Hold {
			r.ReplacedBy = draw.Identity
		}
		for id, change := range moved(draw.Posted) {
			if isHold {
				r.Captured += max(0, change)
			} else {
				r.Refunded[id] += max(change, -change)
			}
		}
	}
	switch {
	case !isHold:
	case r.ReplacedBy != record.Identity{}:
		r.State = "REPLACED"
	case left == nil && r.Captured > 0:
		r.State = "CAPTURED"
	case left == nil:
		r.State = "VOIDED"
	case ts > o.expiry:
		r.State, left = "EXPIRED", nil
	default:
		r.State = "OPEN"
	}
	for id, change := range left {
		if change != 0 {
			r.Left[id] = max(change, -change)
		}
	}
	return r
}
