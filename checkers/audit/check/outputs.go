package check

import (
	"cmp"
	"maps"
	"slices"

	"meridian/checkers/audit/record"
)

// outputs compares what the commands gave with the journal, and the webhook's declines with what callers were told.
func (c *checker) outputs(requests []*record.Event) {
	var deliveries []*record.Event
	for _, e := range requests {
		if e.Op == record.OpWebhook && e.Result == record.OK {
			deliveries = append(deliveries, e)
		} else if e.Op == record.OpExport {
			posts := func(commit record.Commit) bool { return len(moved(commit.Postings())) > 0 }
			c.sameRows(e, e.Commits, slices.DeleteFunc(slices.Clone(c.journal[:c.commitsUpTo(record.EndOf(e.TS))]), func(commit record.Commit) bool { return !posts(commit) }))
		}
	}
	if len(deliveries) == 0 {
		return
	}
	slices.SortFunc(deliveries, func(a, b *record.Event) int { return cmp.Compare(a.Count, b.Count) })
	var commits []record.Commit
	declined := map[record.Identity]int64{}
	for _, e := range deliveries {
		commits = append(commits, e.Commits...)
		for _, item := range e.Items {
			it := item.Decided
			outcome := c.story(it.Found.Identity).outcome
			c.require(Outputs, declined[it.Found.Identity] == 0 && outcome != nil && outcome.Result == record.Declined && outcome.TS == it.TS, it, outcome)
			declined[it.Found.Identity] = it.TS
		}
	}
	c.sameRows(deliveries[0], commits, c.journal)
	for identity, s := range c.stories {
		if s.outcome != nil && s.outcome.Result == record.Declined {
			c.require(Outputs, declined[identity] != 0, s.outcome, "the webhook was not sent it")
		}
	}
}

func (c *checker) sameRows(e *record.Event, got, want []record.Commit) {
	c.require(Outputs, len(got) == len(want), nil, []any{e.Op, "has", len(got), "rows for", len(want)})
	for i := range min(len(got), len(want)) {
		a, b := got[i], want[i]
		same := a.Position() == b.Position() && maps.Equal(moved(a.Legs), moved(b.Postings())) && a.Reference == b.Reference && a.SameLabels(b.Transfer)
		if !c.require(Outputs, same, nil, []any{e.Op, a, b}) {
			return
		}
	}
}

// receipts wants each to give what callers were told. After a loss it judges only proofs of absence.
func (c *checker) receipts(requests []*record.Event, isLossy bool) {
	for _, e := range requests {
		if e.Op != record.OpReceipt {
			continue
		}
		s := c.story(e.Transfer.Identity)
		answers := slices.Concat(s.tries, s.lookups, s.fed)
		if e.Result == record.Nothing {
			c.require(Receipts, s.outcome == nil && !slices.ContainsFunc(answers, func(told *record.Event) bool {
				return told.Result == record.Confirmed && e.Earliest < told.TS && told.TS <= e.Latest
			}), e, answers)
		} else if !isLossy {
			c.require(Receipts, s.outcome != nil && s.outcome.Result == e.Result && s.outcome.TS == e.TS, e, s.outcome)
		}
	}
}
