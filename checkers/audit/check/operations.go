package check

// The rules of docs/payments.md, as a replay that keeps every past state.

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"meridian/checkers/audit/record"
)

// A history is a value as it was after each commit that changed it.
type history[T any] []struct {
	since record.Position
	value T
}

func (h *history[T]) set(since record.Position, value T) {
	*h = append(*h, history[T]{{since, value}}...)
}

func (h history[T]) at(p record.Position) (value T, isSet bool) {
	if n := sort.Search(len(h), func(i int) bool { return h[i].since.Compare(p) > 0 }); n > 0 {
		return h[n-1].value, true
	}
	return value, false
}

type amounts map[uint64]int64

// An original is a hold, or a transfer that is refunded.
type original struct {
	record.Commit
	expiry int64
	// What captures or refunds may still post to each wallet. Nil once a hold is settled.
	left  history[amounts]
	draws []record.Commit // Those that have named it.
}

func (o *original) leftAt(p record.Position) amounts { left, _ := o.left.at(p); return left }

// original is nil unless the replay has come past its commit.
func (c *checker) original(identity record.Identity) *original {
	s := c.stories[identity]
	if s == nil || s.commit == nil {
		return nil
	}
	if s.original == nil {
		op, left := s.commit.Transfer.Does(), amounts{}
		s.original = &original{Commit: record.Commit{TS: s.commit.TS, Transfer: s.commit.Transfer, Posted: s.commit.Posted}}
		if op.Kind == record.Hold {
			s.original.expiry = cmp.Or(op.ExpiresAt, s.commit.TS+op.ExpiresAfter)
			for _, leg := range debits(s.original.Legs) {
				left[leg.Wallet] = leg.Change
			}
		} else {
			for _, leg := range s.original.Postings() {
				left[leg.Wallet] = -leg.Change
			}
		}
		s.original.left.set(s.original.Position(), left)
	}
	return s.original
}

func debits(legs []record.Leg) []record.Leg {
	return slices.DeleteFunc(slices.Clone(legs), func(leg record.Leg) bool { return leg.Change >= 0 })
}

func (w *wallet) state(p record.Position) record.State {
	if state, isSet := w.states.at(p); isSet {
		return state
	}
	return record.State{Limit: w.terms.Limit, Status: record.Open}
}

func (w *wallet) change(p record.Position, apply func(*record.State)) {
	state := w.state(p)
	apply(&state)
	w.states.set(p, state)
}

// legsOf fills in those of a capture that takes all that is left. The load's holds have one credit.
func (c *checker) legsOf(t *record.Transfer, p record.Position) (legs []record.Leg) {
	if t.Does().Kind != record.Capture || len(t.Legs) > 0 {
		return t.Legs
	}
	hold, sum := c.original(t.Operation.Original), int64(0)
	for _, change := range hold.leftAt(p) {
		sum += change
	}
	for _, leg := range hold.Legs {
		if leg.Change > 0 {
			leg.Change = -sum
		} else {
			leg.Change = hold.leftAt(p)[leg.Wallet]
		}
		legs = append(legs, leg)
	}
	return legs
}

// An obstacle is a reason to decline, with the wallet that it is about, if any.
type obstacle struct {
	Reason string
	Wallet uint64
}

// The rule that a commit breaks by passing each.
var passed = map[string]Rule{"FUNDS": Limit, "CAP": Caps, "LIMIT": Caps, "FROZEN": Freezes, "CLOSED": Freezes, "NOT_EMPTY": Freezes,
	"DEADLINE": Bounds, "EXPIRED": Bounds, "SETTLED": Exceeds, "EXCEEDED": Exceeds}

// obstacles are all the rules that t meets at a timestamp. A commit may have none, and a decline must name one.
func (c *checker) obstacles(t *record.Transfer, ts int64) (all []obstacle) {
	meets := func(isMet bool, reason string, wallet uint64) {
		if isMet {
			all = append(all, obstacle{reason, wallet})
		}
	}
	// A change of terms "applies to exactly the transfers with later timestamps".
	op, p, termsAt := t.Does(), record.Position{TS: ts, Identity: t.Identity}, record.EndOf(ts-1)
	meets(op.ValidUntil != 0 && ts > op.ValidUntil, "DEADLINE", 0)
	meets(op.ExpiresAt != 0 && ts > op.ExpiresAt, "EXPIRED", 0)
	if op.Kind.Amends() {
		w := c.wallet(t.Owner)
		meets(w.state(p).Status == record.Closed, "CLOSED", t.Owner)
		meets(op.Status == record.Closed && (w.balance(p) != 0 || w.state(p).Held != 0), "NOT_EMPTY", t.Owner)
	}
	var reserved amounts // A debit needs funds only for what it adds to this.
	if op.Original != (record.Identity{}) {
		o := c.original(op.Original)
		left := o.leftAt(p)
		if op.Kind != record.Pay {
			reserved = left
		}
		meets(op.Kind != record.Pay && ts > o.expiry, "EXPIRED", 0)
		meets(left == nil, "SETTLED", 0)
		for _, leg := range t.Legs {
			most := left[leg.Wallet]
			meets(op.Kind != record.Hold && !op.AllowTip && leg.Change < min(0, most) || op.Kind == record.Pay && leg.Change > max(0, most), "EXCEEDED", 0)
		}
	}
	for _, leg := range c.legsOf(t, p) {
		w := c.wallet(leg.Wallet)
		terms := w.state(termsAt)
		meets(terms.Status == record.Closed, "CLOSED", leg.Wallet)
		if op.Privileged {
			continue
		}
		pays, isPaid := leg.Change < 0, leg.Change > 0
		if op.Kind == record.Hold && leg.Change == 0 {
			pays, isPaid = leg.Wallet == t.Owner, leg.Wallet != t.Owner
		}
		meets((pays || isPaid) && terms.Status == record.Frozen || pays && terms.Status == record.DebitsFrozen ||
			isPaid && terms.Status == record.CreditsFrozen, "FROZEN", leg.Wallet)
		if added := reserved[leg.Wallet] - leg.Change; pays && added > 0 && (op.Kind != record.Capture || op.AllowTip) {
			held := w.state(p).Held + added
			meets(w.balance(p)-held < -terms.Limit, "FUNDS", leg.Wallet)
			meets(terms.Window != 0 && held+w.debitedUpTo(p)-w.debitedUpTo(record.EndOf(ts-terms.Window)) > terms.DebitLimit, "LIMIT", leg.Wallet)
		}
		meets(isPaid && op.Kind != record.Hold && terms.IsCapped && w.balance(p)+leg.Change > terms.Cap, "CAP", leg.Wallet)
	}
	return all
}

// hasOriginal must hold before the other functions are used on an outcome.
func (c *checker) hasOriginal(outcome *record.Event) bool {
	identity := content(outcome).Does().Original
	if identity == (record.Identity{}) {
		return true
	}
	o := c.original(identity)
	return c.require(Exceeds, o != nil && o.TS <= outcome.TS, outcome, "its original had not been committed")
}

// admit judges a commit just before its legs are posted, and applies all else that it does.
func (c *checker) admit(commit record.Commit, e *record.Event) {
	c.expire(commit.TS)
	if !c.hasOriginal(e) {
		return
	}
	op, p, obstacles := commit.Does(), commit.Position(), c.obstacles(commit.Transfer, commit.TS)
	judge := func(rule Rule, applies bool) {
		if applies {
			c.require(rule, !slices.ContainsFunc(obstacles, func(o obstacle) bool { return passed[o.Reason] == rule }), e, obstacles)
		}
	}
	judge(Limit, true)
	judge(Caps, slices.ContainsFunc(commit.Postings(), func(leg record.Leg) bool {
		terms := c.wallet(leg.Wallet).state(record.EndOf(commit.TS - 1))
		return terms.IsCapped || terms.Window != 0
	}))
	judge(Freezes, true)
	if commit.Operation == nil {
		return
	}
	judge(Bounds, c.bound(commit.Transfer) != 0)
	judge(Exceeds, op.Original != record.Identity{})

	legs := c.legsOf(commit.Transfer, p)
	c.amend(commit)
	held := amounts{}
	for _, leg := range commit.Posted {
		before := c.wallet(leg.Wallet).state(p).Held
		defer func() { held[leg.Wallet] = c.wallet(leg.Wallet).state(p).Held - before }()
	}
	c.story(commit.Identity).held = held
	if op.Kind == record.Hold {
		hold := c.original(commit.Identity)
		for _, leg := range debits(legs) {
			c.wallet(leg.Wallet).holds = append(c.wallet(leg.Wallet).holds, hold)
		}
		place, _ := slices.BinarySearchFunc(c.unexpired, hold.expiry, func(o *original, ts int64) int { return cmp.Compare(o.expiry, ts) })
		c.unexpired, legs = slices.Insert(c.unexpired, place, hold), nil
		c.rehold(p, nil, hold.leftAt(p))
	}
	c.require(Posts, maps.Equal(moved(legs), moved(commit.Posted)), e, legs)
	if o := c.original(op.Original); o != nil {
		before, after, changes := o.leftAt(p), amounts{}, moved(legs)
		for wallet, left := range before {
			if left != changes[wallet] {
				after[wallet] = left - changes[wallet]
			}
		}
		if op.Kind != record.Pay {
			if !op.KeepRest || len(after) == 0 {
				after = nil
			}
			c.rehold(p, before, after)
		}
		o.left.set(p, after)
		o.draws = append(o.draws, commit)
	}
}

func (c *checker) amend(commit record.Commit) {
	op := commit.Does()
	if !op.Kind.Amends() {
		return
	}
	c.wallet(commit.Owner).change(commit.Position(), func(s *record.State) {
		switch op.Kind {
		case record.SetLimit:
			s.Limit = op.Limit
		case record.SetStatus:
			s.Status = op.Status
		case record.SetCap, record.RemoveCap:
			s.IsCapped, s.Cap = op.Kind == record.SetCap, op.Limit
		case record.SetDebitLimit, record.RemoveDebitLimit:
			s.DebitLimit, s.Window = op.Limit, op.Window
		}
	})
}

func moved(legs []record.Leg) amounts {
	changes := amounts{}
	for _, leg := range legs {
		if leg.Change != 0 {
			changes[leg.Wallet] = leg.Change
		}
	}
	return changes
}

// rehold frees the debits that a hold had left, and reserves those that it has now.
func (c *checker) rehold(p record.Position, before, after amounts) {
	for id, debit := range before {
		c.wallet(id).change(p, func(s *record.State) { s.Held += debit })
	}
	for id, debit := range after {
		c.wallet(id).change(p, func(s *record.State) { s.Held -= debit })
	}
}

// expire frees the holds whose last timestamp is below ts.
func (c *checker) expire(ts int64) {
	for ; len(c.unexpired) > 0 && c.unexpired[0].expiry < ts; c.unexpired = c.unexpired[1:] {
		p := record.Position{TS: c.unexpired[0].expiry + 1}
		c.rehold(p, c.unexpired[0].leftAt(p), nil)
	}
}

// bound is a timestamp above which t may not commit, or zero.
func (c *checker) bound(t *record.Transfer) int64 {
	op := t.Does()
	if o := c.original(op.Original); o != nil {
		op.ExpiresAt = o.expiry
	}
	return cmp.Or(op.ValidUntil, op.ExpiresAt)
}

// closeCalls counts how near the races came. No verdict rests on it.
func (c *checker) closeCalls(outcome *record.Event) {
	const near = int64(time.Millisecond)
	t := content(outcome)
	if t.Operation != nil {
		kind := string(t.Operation.Kind)
		if t.Operation.AllowTip {
			kind = "capture with a tip"
		} else if t.Operation.Kind == record.Hold && t.Operation.Original.Owner != 0 {
			kind = "replacement"
		}
		c.reached["operations: "+kind+" "+string(outcome.Result)]++
		if bound := c.bound(t); bound-near < outcome.TS && outcome.TS < bound+near {
			c.reached["within 1 ms of their expiry or deadline, and "+string(outcome.Result)]++
		}
	}
	if slices.ContainsFunc(t.Legs, func(leg record.Leg) bool {
		w := c.wallet(leg.Wallet)
		return w.state(record.EndOf(outcome.TS-near)).Status != w.state(record.EndOf(outcome.TS+near)).Status
	}) {
		c.reached["within 1 ms of a freeze, its end or a close, and "+string(outcome.Result)]++
	}
}

func (c *checker) states(e *record.Event) {
	var want []record.State
	for _, id := range e.Wallets {
		want = append(want, c.wallet(id).state(record.EndOf(e.TS)))
	}
	c.require(WholeTerms, slices.Equal(e.States, want), e, want)
}

func (c *checker) holds(e *record.Event) {
	want, got := map[record.OpenHold]int{}, map[record.OpenHold]int{}
	for _, hold := range c.wallet(e.Wallets[0]).holds {
		if debit := hold.leftAt(record.EndOf(e.TS))[e.Wallets[0]]; debit != 0 && e.TS <= hold.expiry {
			want[record.OpenHold{Identity: hold.Identity, Amount: -debit, ExpiresAt: hold.expiry}]++
		}
	}
	for _, hold := range e.Holds {
		got[hold]++
	}
	inOrder := slices.IsSortedFunc(e.Holds, func(a, b record.OpenHold) int { return cmp.Compare(a.ExpiresAt, b.ExpiresAt) })
	c.require(WholeTerms, inOrder && maps.Equal(got, want), e, slices.Collect(maps.Keys(want)))
}
