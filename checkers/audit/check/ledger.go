package check

import (
	"math"
	"sort"

	"meridian/checkers/audit/record"
)

type wallet struct {
	terms   record.Terms
	lines   []record.Line
	debited []int64 // The sum of the debits up to each line.
	states  history[record.State]
	holds   []*original
	// Only the feed says when a wallet was opened. It must not be seen at or below a
	// timestamp at which it was missed.
	seenAt, missedAt int64
	seenBy, missedBy *record.Event
	firstAsked       int64
}

func (c *checker) wallet(id uint64) *wallet {
	if c.wallets[id] == nil {
		c.wallets[id] = &wallet{seenAt: math.MaxInt64, firstAsked: math.MaxInt64}
	}
	return c.wallets[id]
}

func (w *wallet) seen(ts int64, by *record.Event) {
	if ts < w.seenAt {
		w.seenAt, w.seenBy = ts, by
	}
}

func (w *wallet) missed(ts int64, by *record.Event) {
	if ts > w.missedAt {
		w.missedAt, w.missedBy = ts, by
	}
}

// upTo counts the wallet's postings at or before a position.
func (w *wallet) upTo(p record.Position) int {
	return sort.Search(len(w.lines), func(i int) bool { return w.lines[i].Compare(p) > 0 })
}

func (w *wallet) balance(p record.Position) int64 {
	if n := w.upTo(p); n > 0 {
		return w.lines[n-1].BalanceAfter
	}
	return w.terms.Opening
}

func (w *wallet) post(p record.Position, change int64) {
	balance, debited := w.terms.Opening, int64(0)
	if n := len(w.lines); n > 0 {
		balance, debited = w.lines[n-1].BalanceAfter, w.debited[n-1]
	}
	w.lines = append(w.lines, record.Line{Position: p, Change: change, BalanceAfter: balance + change})
	w.debited = append(w.debited, debited-min(change, 0))
}

func (w *wallet) debitedUpTo(p record.Position) int64 {
	if n := w.upTo(p); n > 0 {
		return w.debited[n-1]
	}
	return 0
}

func (c *checker) openings(requests []*record.Event) {
	created := map[uint64]uint64{} // By a call's first wallet: calls share all their wallets or none.
	for _, e := range requests {
		if e.Op != record.OpOpen || e.Result == record.Denied || len(e.Wallets) == 0 {
			continue
		}
		for _, id := range e.Wallets {
			w := c.wallet(id)
			w.firstAsked = min(w.firstAsked, c.truth.earliest(e.Start))
			if e.Result == record.OK {
				c.require(Opening, w.terms == record.Terms{} || w.terms == e.Terms, e, w.terms)
				w.terms = e.Terms
				w.seen(e.TS, e)
			}
		}
		created[e.Wallets[0]] += e.Count
		c.require(Opening, created[e.Wallets[0]] <= uint64(len(e.Wallets)), e, "created twice")
	}
	for _, e := range requests {
		if e.Op == record.OpOpen && e.Detail == "OTHER_TERMS" && e.Names == nil {
			terms := c.wallet(e.Wallet).terms
			c.require(Opening, terms != record.Terms{} && terms != e.Terms, e, terms)
		}
	}
}

func (c *checker) existence() {
	for id, w := range c.wallets {
		if w.seenBy != nil {
			c.require(Opening, w.firstAsked <= w.seenAt, w.seenBy, []any{id, "first asked for at", w.firstAsked})
			c.require(Opening, w.missedAt < w.seenAt, w.missedBy, []any{id, "seen at", w.seenAt, w.seenBy})
		}
	}
}

// replay posts the closing journal to the wallets.
func (c *checker) replay(closing *record.Event) {
	c.journal = closing.Commits
	var last record.Position
	sums := map[string]int64{}
	for _, commit := range c.journal {
		// Stands for the commit in a violation's example.
		e := &record.Event{Op: record.OpJournal, End: commit.TS, TS: commit.TS, Transfer: commit.Transfer, Posted: commit.Posted, Result: record.Confirmed}
		c.require(WholeLong, last.Compare(commit.Position()) < 0, e, "out of order")
		last = commit.Position()
		s := c.story(commit.Identity)
		c.require(Once, s.commit == nil, e, s.commit)
		s.commit = e

		c.admit(commit, e)
		clear(sums)
		for _, leg := range commit.Postings() {
			w := c.wallet(leg.Wallet)
			w.post(last, leg.Change)
			w.seen(commit.TS, e)
			sums[w.terms.Currency] += leg.Change
		}
		for _, sum := range sums {
			c.require(Conserved, sum == 0, e, sums)
		}
	}
	c.expire(math.MaxInt64)
}

// A highWater gives the highest timestamp that any client had seen confirmed by some moment.
type highWater []struct{ end, ts int64 }

func newHighWater(requests []*record.Event) (h highWater) {
	for _, e := range requests {
		if e.Result == record.Confirmed && e.Op != record.OpReceipt {
			h = append(h, struct{ end, ts int64 }{e.End, e.TS})
		}
	}
	sort.Slice(h, func(i, j int) bool { return h[i].end < h[j].end })
	for i := 1; i < len(h); i++ {
		h[i].ts = max(h[i].ts, h[i-1].ts)
	}
	return h
}

func (h highWater) longestGap() (longest int64) {
	for i := 1; i < len(h); i++ {
		longest = max(longest, h[i].end-h[i-1].end)
	}
	return longest
}

func (h highWater) before(moment int64) int64 {
	if n := sort.Search(len(h), func(i int) bool { return h[i].end >= moment }); n > 0 {
		return h[n-1].ts
	}
	return 0
}
