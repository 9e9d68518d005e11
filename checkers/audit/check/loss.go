package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"meridian/checkers/audit/record"
)

const longestHold = int64(7 * time.Second) // In the load, with its replacements.

// afterLoss judges a record with a write-off that lost transfers. The journal then no longer gives the
// balances, so the postings are taken as a second claim. Only what was decided during the loss is let off.
func (c *checker) afterLoss(loss, closing *record.Event, requests []*record.Event) {
	i := slices.IndexFunc(requests, func(e *record.Event) bool { return e.Op == record.OpPostings && e.Result == record.OK })
	if !c.require(Recovers, i >= 0, nil, "there are no closing postings") {
		return
	}
	for _, e := range requests {
		switch {
		case e.Op == record.OpOpen && e.Result == record.OK && e.End < loss.Start:
			for _, id := range e.Wallets {
				c.wallet(id).terms = e.Terms
			}
		case (e.Op == record.OpTransfer || e.Op == record.OpLookup) && e.Expect == "":
			s := c.story(e.Transfer.Identity)
			s.tries = append(s.tries, e)
		}
	}
	journal, named := map[record.Identity]record.Commit{}, map[record.Identity]bool{}
	for _, commit := range closing.Commits {
		c.require(Once, journal[commit.Identity].TS == 0, nil, commit)
		journal[commit.Identity] = commit
	}
	for _, commit := range loss.Commits {
		named[commit.Identity] = true
	}
	posted := c.post(requests[i], requests)
	for identity, s := range c.stories {
		owed := map[uint64]int64{}
		if commit := journal[identity]; commit.TS != 0 {
			for _, leg := range commit.Postings() {
				if leg.Change != 0 {
					owed[leg.Wallet] = leg.Change
				}
			}
		}
		moved := maps.Clone(posted[identity])
		maps.DeleteFunc(moved, func(_ uint64, change int64) bool { return change == 0 })
		isWhole := maps.Equal(owed, moved)
		if len(owed)+len(moved) > 0 {
			c.require(HalfApplied, isWhole || named[identity], s.tries[0], "`audit --transfers` leaves it out")
		}
		c.survivor(loss, s, journal[identity], posted[identity] != nil, isWhole && !named[identity])
	}
	for _, e := range requests {
		isKnown := !slices.ContainsFunc(e.Wallets, func(id uint64) bool { return c.wallet(id).terms == record.Terms{} })
		if e.Op == record.OpRead && e.Result == record.OK && isKnown && (e.End < loss.Start || loss.End < e.Start) {
			c.snapshot(e)
			c.balances(e)
		}
	}
	c.feedsAfterLoss(requests, journal)
	c.rulesAfterLoss(loss, closing, requests)
	c.namesAfterLoss(loss, requests)
	c.receipts(requests, true)
	for _, e := range requests {
		if e.Op == record.OpFind && e.Result == record.OK && loss.End < e.Start {
			c.foundCommits(e)
		}
	}
}

// rulesAfterLoss judges the plain transfers that were first sent after the loss, by the postings and the terms that
// are left. It leaves out the wallets that have had holds, since only their groups know what those still reserve.
func (c *checker) rulesAfterLoss(loss, closing *record.Event, requests []*record.Event) {
	c.journal = closing.Commits
	for _, commit := range c.journal {
		c.amend(commit)
	}
	hasHolds := map[uint64]bool{}
	for _, e := range requests {
		if e.Op == record.OpTransfer && e.Transfer.Does().Kind == record.Hold {
			for _, leg := range e.Transfer.Legs {
				hasHolds[leg.Wallet] = true
			}
		}
	}
	for _, s := range c.stories {
		i := slices.IndexFunc(s.tries, func(e *record.Event) bool { return e.Result.IsOutcome() })
		if i < 0 || slices.ContainsFunc(s.tries, func(e *record.Event) bool { return e.Start <= loss.End }) {
			continue
		}
		e, t := s.tries[i], *content(s.tries[i])
		if t.Operation != nil || slices.ContainsFunc(t.Legs, func(leg record.Leg) bool { return hasHolds[leg.Wallet] || c.wallet(leg.Wallet).terms.Currency == "" }) {
			continue
		}
		if e.Result == record.Declined {
			c.justified(e)
			continue
		}
		t.Low-- // The place just before its own postings.
		obstacles := c.obstacles(&t, e.TS)
		c.require(Caps, len(obstacles) == 0, e, obstacles)
	}
}

// post gives each identity's postings. A wallet whose overdraft was never changed must stay within it, but for a
// privileged debit, and for a capture by as much as those have taken while its hold can have been open.
func (c *checker) post(postings *record.Event, requests []*record.Event) map[record.Identity]map[uint64]int64 {
	posted, mayPass := map[record.Identity]map[uint64]int64{}, map[record.Identity]bool{}
	isCapture := map[record.Identity]bool{}
	amended, lines := map[uint64]bool{}, map[uint64][]record.Line{}
	for _, e := range requests {
		if e.Op == record.OpTransfer && e.Transfer.Does().Privileged {
			mayPass[e.Transfer.Identity] = true
		} else if e.Op == record.OpTransfer && e.Transfer.Does().Kind == record.SetLimit {
			amended[e.Transfer.Owner] = true
		} else if e.Op == record.OpTransfer && e.Transfer.Does().Kind == record.Capture {
			isCapture[e.Transfer.Identity] = true
		}
	}
	for i, line := range postings.Lines {
		id := postings.Wallets[i]
		if posted[line.Identity] == nil {
			posted[line.Identity] = map[uint64]int64{}
		}
		_, isRepeat := posted[line.Identity][id]
		c.require(Once, !isRepeat, nil, []any{"posted twice to", id, line})
		posted[line.Identity][id] = line.Change
		lines[id] = append(lines[id], line)
	}
	for id, lines := range lines {
		slices.SortFunc(lines, func(a, b record.Line) int { return a.Compare(b.Position) })
		w := c.wallet(id)
		for i, line := range lines {
			if w.post(line.Position, line.Change); line.Change < 0 && w.terms.Currency != "" && !amended[id] && !mayPass[line.Identity] {
				least := -w.terms.Limit
				for j := w.upTo(record.EndOf(line.TS - longestHold)); isCapture[line.Identity] && j < i; j++ {
					if mayPass[lines[j].Identity] {
						least += min(0, lines[j].Change)
					}
				}
				c.require(Limit, w.lines[i].BalanceAfter >= least, nil, []any{id, w.lines[i]})
			}
		}
	}
	return posted
}

// survivor judges one identity's answers from before and after the loss.
func (c *checker) survivor(loss *record.Event, s *story, commit record.Commit, hasPostings, isWhole bool) {
	var told *record.Event
	isEarlier, isLater, wasLost := false, true, false
	isFromBefore := slices.ContainsFunc(s.tries, func(e *record.Event) bool { return e.Result == record.Confirmed && e.TS < loss.End && !isWhole })
	for _, e := range s.tries {
		before, after := e.End < loss.Start, loss.End < e.Start
		isEarlier = isEarlier || before && e.Result.IsOutcome()
		isLater = isLater && (after || e.Op == record.OpLookup || e.Result.HadNoEffect())
		wasLost = wasLost || e.Result == record.Confirmed && e.TS != commit.TS
		if e.IsHalfApplied() {
			lacksOutcome, lacksLegs := hasPostings && commit.TS == 0, commit.TS != 0 && !isWhole
			c.require(HalfApplied, lacksOutcome || lacksLegs, e, commit)
		}
		if after && (e.Result == record.Nothing || e.Result == record.Invalid) {
			c.require(HalfApplied, !hasPostings || !isFromBefore, e, "it has postings")
		}
		if !e.Result.IsOutcome() || !before && !after {
			continue
		}
		told = cmp.Or(told, e)
		c.require(Once, e.Result == told.Result && e.TS == told.TS, e, told)
		if e.Result == record.Confirmed {
			c.require(Durable, e.TS == commit.TS, e, commit)
		} else {
			c.require(Once, commit.TS == 0 && !hasPostings, e, "it has postings")
		}
	}
	if isEarlier || isLater {
		c.require(Durable, isWhole, s.tries[0], "it is half applied, but not from the time of the loss")
	}
	if wasLost {
		c.reached["confirmations that the write-off lost"]++
	}
	if !isWhole {
		c.reached["transfers that it left half applied"]++
	}
}

// feedsAfterLoss wants a consumer that has dropped what HISTORY_LOST told it to, to hold just the journal.
func (c *checker) feedsAfterLoss(requests []*record.Event, journal map[record.Identity]record.Commit) {
	parts := slices.DeleteFunc(slices.Clone(requests), func(e *record.Event) bool { return e.Op != record.OpFeed })
	slices.SortFunc(parts, func(a, b *record.Event) int { return cmp.Compare(a.Count, b.Count) })
	times, kept := map[uint32]map[record.Identity]int{1: {}, 2: {}}, keptUpTo(parts)
	for i, part := range parts {
		for _, item := range part.Items {
			if e := item.Decided; e != nil && e.Result == record.Confirmed && item.Place <= kept[i] {
				times[part.Partitions][e.Found.Identity]++
				c.require(FeedOnce, journal[e.Found.Identity].TS == e.TS, e, "it was lost, and the consumer was not told")
			}
		}
	}
	for _, fed := range times {
		for identity, commit := range journal {
			c.require(FeedOnce, fed[identity] == 1, nil, []any{fed[identity], "times", commit})
		}
	}
}
