package check

import (
	"slices"

	"meridian/checkers/audit/record"
)

// rewrite changes what every operation of one kind in a journal was asked to do.
func rewrite(kind record.Kind, change func(*record.Commit, *record.Operation)) func(*record.Event) {
	return func(e *record.Event) {
		e.Commits = slices.Clone(e.Commits)
		for i := range e.Commits {
			if commit := &e.Commits[i]; commit.Operation != nil && commit.Operation.Kind == kind {
				t, op := *commit.Transfer, *commit.Operation
				t.Legs, t.Operation, commit.Transfer = slices.Clone(t.Legs), &op, &t
				change(commit, &op)
			}
		}
	}
}

func scale(commit *record.Commit, times, over int64) {
	for i := range commit.Legs {
		commit.Legs[i].Change = commit.Legs[i].Change * times / over
	}
}

func operationPlants(closing, lone func(*record.Event) bool) []plant {
	// declined has a confirmed operation's twin declined just before it.
	declined := func(what, reason string, fits func(record.Operation) bool) plant {
		return plant{Justified, what, func(e *record.Event) bool { return lone(e) && fits(e.Transfer.Does()) }, func(e *record.Event) {
			twin := *e.Transfer
			twin.Low--
			e.Transfer, e.Result, e.Detail, e.Wallet = &twin, record.Declined, reason, twin.Owner
		}}
	}
	captures := func(op record.Operation) bool { return op.Kind == record.Capture }
	wallets, holds := is(record.OpWallets, record.OK), is(record.OpHolds, record.OK)
	state := func(change func(*record.State)) func(*record.Event) {
		return func(e *record.Event) { e.States = slices.Clone(e.States); change(&e.States[0]) }
	}
	return []plant{
		{Limit, "held money is spent", closing, rewrite(record.Hold, func(_ *record.Commit, op *record.Operation) { op.ExpiresAt = 1 << 62 })},
		{Freezes, "frozen wallets pay", closing, rewrite(record.SetStatus, func(_ *record.Commit, op *record.Operation) {
			op.Status = max(op.Status, record.DebitsFrozen)
		})},
		{Freezes, "wallets with money are closed", closing, rewrite(record.SetStatus, func(_ *record.Commit, op *record.Operation) { op.Status = record.Closed })},
		{Bounds, "a commit is 1 ns above its deadline", closing, rewrite(record.Pay, func(c *record.Commit, op *record.Operation) { op.ValidUntil = c.TS - 1 })},
		{Bounds, "expired holds are captured", closing, rewrite(record.Hold, func(c *record.Commit, op *record.Operation) { op.ExpiresAt = c.TS })},
		{Exceeds, "captures exceed their holds", closing, rewrite(record.Hold, func(c *record.Commit, _ *record.Operation) { scale(c, 1, 2) })},
		{Exceeds, "settled holds are captured", closing, rewrite(record.Capture, func(_ *record.Commit, op *record.Operation) { op.KeepRest = false })},
		{Exceeds, "refunds exceed their transfers", closing, rewrite(record.Pay, func(c *record.Commit, _ *record.Operation) { scale(c, 2, 1) })},
		{Posts, "captures post half of what was asked", closing, rewrite(record.Capture, func(c *record.Commit, _ *record.Operation) { scale(c, 2, 1) })},
		{Conserved, "an exchange moves value between currencies", closing, rewrite(record.Pay, func(c *record.Commit, _ *record.Operation) {
			c.Posted = slices.Clone(c.Posted)
			c.Posted[0].Change++
			c.Posted[len(c.Posted)-1].Change--
		})},
		declined("a live hold is called expired", "EXPIRED", captures),
		declined("an open hold is called settled", "SETTLED", captures),
		declined("a hold with enough left is called exceeded", "EXCEEDED", captures),
		declined("an open wallet is called frozen", "FROZEN", captures),
		declined("an open wallet is called closed", "CLOSED", captures),
		declined("a capture is declined for funds", "FUNDS", captures),
		declined("a deadline is called passed too soon", "DEADLINE", func(op record.Operation) bool { return op.ValidUntil != 0 }),
		declined("an empty wallet is not closed", "NOT_EMPTY", func(op record.Operation) bool { return op.Status == record.Closed }),
		{FinalNo, `a transfer commits at the time of a "nothing"`, is(record.OpLookup, record.Confirmed), func(e *record.Event) { e.Result = record.Nothing }},
		{WholeTerms, "held money is off by one", wallets, state(func(s *record.State) { s.Held++ })},
		{WholeTerms, "a wallet is shown with another status", wallets, state(func(s *record.State) { s.Status = s.Status%record.Closed + 1 })},
		{WholeTerms, "an open hold is not listed", func(e *record.Event) bool { return holds(e) && len(e.Holds) > 0 },
			func(e *record.Event) { e.Holds = e.Holds[1:] }},
		{TurnedAway, "a confirmed hold is called unknown", func(e *record.Event) bool { return lone(e) && captures(e.Transfer.Does()) },
			func(e *record.Event) { e.Start, e.Result, e.Detail = 1<<62, record.Invalid, "UNKNOWN_HOLD" }},
	}
}

func feedPlants() []plant {
	// with puts other items in the place of the first that fits.
	with := func(rule Rule, what string, fits func(record.Item) bool, others func(record.Item) []record.Item) plant {
		return plant{rule, what, func(e *record.Event) bool { return e.Op == record.OpFeed && slices.ContainsFunc(e.Items, fits) }, func(e *record.Event) {
			i := slices.IndexFunc(e.Items, fits)
			e.Items = slices.Concat(e.Items[:i], others(e.Items[i]), e.Items[i+1:])
		}}
	}
	commit := func(i record.Item) bool { return i.Decided != nil && i.Decided.Result == record.Confirmed }
	decline := func(i record.Item) bool { return i.Decided != nil && i.Decided.Result == record.Declined }
	none := func(record.Item) []record.Item { return nil }
	return []plant{
		{TurnedAway, "history is called lost without a write-off", is(record.OpFeed, record.OK),
			func(e *record.Event) { e.Result, e.Detail = record.Invalid, "HISTORY_LOST" }},
		with(FeedOnce, "the feed skips a commit", commit, none),
		with(FeedOnce, "the feed skips a decline", decline, none),
		with(FeedOnce, "the feed skips an opening", func(i record.Item) bool { return i.Opened != nil }, none),
		with(FeedOnce, "the feed repeats a commit", commit, func(i record.Item) []record.Item { return []record.Item{i, i} }),
		with(FeedOrder, "a watermark goes back by 1 ns", commit, func(i record.Item) []record.Item { return []record.Item{i, {Place: i.Place - 1}} }),
		with(Watermarks, "a commit comes at its watermark", commit, func(i record.Item) []record.Item { return []record.Item{{Place: i.Place}, i} }),
		with(Once, "the feed gives another reason", decline, func(i record.Item) []record.Item {
			other := *i.Decided
			other.Detail = "UNSPECIFIED"
			return []record.Item{{Place: i.Place, Decided: &other}}
		}),
	}
}
