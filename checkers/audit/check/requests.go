package check

import (
	"slices"
	"sort"

	"meridian/checkers/audit/record"
)

// request checks what can be told of one answer, given the replay.
func (c *checker) request(e *record.Event) {
	if e.Result == record.Refused || e.Result == record.Unknown {
		return
	}
	if e.Expect != "" || e.Result.HadNoEffect() {
		c.turnedAway(e)
		return
	}
	start, end := c.truth.earliest(e.Start), c.truth.latest(e.End)
	if e.TS != 0 {
		c.require(NotLate, e.TS < end, e, e.TS-end)
	}
	switch e.Op {
	case record.OpNow:
		c.require(NowTrue, e.Earliest <= end && start <= e.Latest && e.Earliest <= e.Latest, e, nil)
		c.require(NowPast, max(e.Seen, c.confirmed.before(e.Start)) < e.Earliest, e, c.confirmed.before(e.Start))
		c.require(Honest, !c.whileUncertain(e), e, nil)
	case record.OpRead:
		c.snapshot(e)
		c.balances(e)
	case record.OpWallets:
		c.snapshot(e)
		c.balances(e)
		c.states(e)
	case record.OpSettled:
		c.snapshot(e)
		c.settled(e)
	case record.OpLookup:
		c.remainder(e)
	case record.OpFind, record.OpNames:
		c.snapshot(e)
	case record.OpHolds:
		c.snapshot(e)
		c.holds(e)
	case record.OpStatement:
		c.snapshot(e)
		w := c.wallet(e.Wallets[0])
		from := w.upTo(e.After)
		want := w.lines[from:max(from, w.upTo(record.EndOf(e.TS)))]
		rows(c, e, e.Lines, want, func(a, b record.Line) bool { return a == b })
		c.details(e)
	case record.OpJournal:
		c.snapshot(e)
		from := c.commitsUpTo(e.After)
		want := c.journal[from:max(from, c.commitsUpTo(record.EndOf(e.TS)))]
		rows(c, e, e.Commits, want, func(a, b record.Commit) bool {
			return a.TS == b.TS && a.Same(b.Transfer) && slices.Equal(a.Posted, b.Posted)
		})
	case record.OpAudit:
		c.snapshot(e)
		c.balances(e)
	}
}

func (c *checker) turnedAway(e *record.Event) {
	switch {
	case e.Expect != "":
		c.require(TurnedAway, e.Detail == e.Expect, e, nil)
	case e.Ending && e.Result == record.Denied:
		c.reached["transfers denied as their token ended"]++
	case e.Detail == "UNKNOWN_WALLET":
		// The answer has no timestamp, so take the lowest that it can have had.
		switch e.At {
		case record.Strong, record.Leased:
			c.wallet(e.Wallet).missed(c.truth.earliest(e.Start), e)
		case record.AtTimestamp:
			c.wallet(e.Wallet).missed(e.Nanos, e)
		case record.Stale:
			c.wallet(e.Wallet).missed(c.truth.earliest(e.Start)-e.Nanos, e)
		}
	case e.LostHistory():
		c.require(TurnedAway, slices.ContainsFunc(c.writeOffs, func(w *record.Event) bool { return w.Start < e.End }), e, "nothing was written off")
	case e.LacksOriginal():
		original := c.original(e.Transfer.Does().Original)
		c.require(TurnedAway, original == nil || c.confirmed.before(e.Start) < original.TS, e, original)
	default:
		c.require(TurnedAway, e.Op == record.OpOpen && e.Detail == "OTHER_TERMS", e, nil)
	}
}

func (c *checker) whileUncertain(e *record.Event) bool {
	return slices.ContainsFunc(c.uncertain, func(u *record.Event) bool {
		return u.Node == e.Node && u.Start <= e.Start && e.End <= u.End
	})
}

func (c *checker) snapshot(e *record.Event) {
	if e.Result == record.CutShort && e.TS == 0 {
		return
	}
	start := c.truth.earliest(e.Start)
	switch e.At {
	case record.Strong, record.Leased:
		c.require(NotEarly, start <= e.TS, e, start-e.TS)
		c.require(ReadsInclude, max(e.Seen, c.confirmed.before(e.Start)) <= e.TS, e, c.confirmed.before(e.Start))
		c.require(Honest, !c.whileUncertain(e), e, nil)
	case record.AtTimestamp:
		c.require(RightSnapshot, e.TS == e.Nanos, e, nil)
	case record.Stale:
		c.require(RightSnapshot, start-e.Nanos <= e.TS, e, start-e.Nanos-e.TS)
	}
}

func (c *checker) balances(e *record.Event) {
	if !c.require(Whole, len(e.Balances) == len(e.Wallets), e, "a balance for each wallet") {
		return
	}
	for i, id := range e.Wallets {
		w := c.wallet(id)
		w.seen(e.TS, e)
		if want := w.balance(record.EndOf(e.TS)); want != e.Balances[i] {
			c.require(Whole, false, e, map[string]any{"wallet": id, "replay": want, "answer": e.Balances[i], "ts": e.TS})
			return
		}
	}
}

func (c *checker) settled(e *record.Event) {
	if !c.require(InDoubt, len(e.Balances) == len(e.Wallets), e, "a balance for each wallet") {
		return
	}
	for i, id := range e.Wallets {
		want, doubt := c.wallet(id).balance(record.EndOf(e.TS)), e.Doubts[i]
		c.require(InDoubt, e.Balances[i]-doubt.Debits <= want && want <= e.Balances[i]+doubt.Credits, e, map[string]any{"wallet": id, "replay": want})
		if doubt != (record.Doubt{}) {
			c.reached["settled balances with amounts in doubt"]++
		}
	}
}

func (c *checker) commitsUpTo(p record.Position) int {
	return sort.Search(len(c.journal), func(i int) bool { return c.journal[i].Position().Compare(p) > 0 })
}

// rows wants all of a period from an answer that has ended, and its beginning from one cut short.
func rows[T any](c *checker, e *record.Event, got, want []T, same func(a, b T) bool) {
	if e.Result == record.CutShort {
		want = want[:min(len(want), len(got))]
	} else {
		c.require(WholeLong, e.Count == uint64(len(got)), e, "`end` miscounts the rows")
	}
	c.require(WholeLong, slices.EqualFunc(got, want, same), e, []any{"rows", len(got), "for", len(want), "at", e.TS})
}
