package check

import (
	"cmp"
	"maps"
	"slices"

	"meridian/checkers/audit/record"
)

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
}

// post gives each identity's postings. A wallet that only plain transfers have named must stay within its limit.
func (c *checker) post(postings *record.Event, requests []*record.Event) map[record.Identity]map[uint64]int64 {
	posted, mayPass := map[record.Identity]map[uint64]int64{}, map[record.Identity]bool{}
	amended := map[uint64]bool{}
	for _, e := range requests {
		if e.Op == record.OpTransfer && e.Transfer.Does().Privileged {
			mayPass[e.Transfer.Identity] = true
		} else if e.Op == record.OpTransfer && e.Transfer.Does().Kind == record.SetLimit {
			amended[e.Transfer.Owner] = true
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
		c.wallet(id).lines = append(c.wallet(id).lines, line)
	}
	for id, w := range c.wallets {
		slices.SortFunc(w.lines, func(a, b record.Line) int { return a.Compare(b.Position) })
		balance := w.terms.Opening
		for i, line := range w.lines {
			balance += line.Change
			if w.lines[i].BalanceAfter = balance; line.Change < 0 && w.terms.Currency != "" && !amended[id] && !mayPass[line.Identity] {
				c.require(Limit, balance >= -w.terms.Limit, nil, []any{id, w.lines[i]})
			}
		}
	}
	return posted
}

// survivor judges one identity's answers from before and after the loss.
func (c *checker) survivor(loss *record.Event, s *story, commit record.Commit, hasPostings, isWhole bool) {
	var told *record.Event
	isEarlier, isLater, wasLost := false, true, false
	for _, e := range s.tries {
		before, after := e.End < loss.Start, loss.End < e.Start
		isEarlier = isEarlier || before && e.Result.IsOutcome()
		isLater = isLater && (after || e.Op == record.OpLookup || e.Result.HadNoEffect())
		wasLost = wasLost || e.Result == record.Confirmed && e.TS != commit.TS
		if e.IsHalfApplied() {
			lacksOutcome, lacksLegs := hasPostings && commit.TS == 0, commit.TS != 0 && !isWhole
			c.require(HalfApplied, lacksOutcome || lacksLegs, e, commit)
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
