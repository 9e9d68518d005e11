package check

import (
	"slices"

	"meridian/checkers/audit/record"
)

func featurePlants(closing, lone func(*record.Event) bool) []plant {
	halve := func(_ *record.Commit, op *record.Operation) { op.Limit /= 2 }
	declined := func(what, reason string) plant {
		return plant{Justified, what, func(e *record.Event) bool { return lone(e) && e.Transfer.Does().Kind == record.Pay }, func(e *record.Event) {
			twin := *e.Transfer
			twin.Low--
			e.Transfer, e.Result, e.Detail, e.Wallet = &twin, record.Declined, reason, twin.Owner
		}}
	}
	without := func(what string, result record.Result) plant {
		fits := func(item record.Item) bool { return item.Decided.Result == result }
		return plant{Finds, what, func(e *record.Event) bool {
			return is(record.OpFind, record.OK)(e) && slices.ContainsFunc(e.Items, fits)
		},
			func(e *record.Event) { e.Items = slices.DeleteFunc(slices.Clone(e.Items), fits) }}
	}
	skipping := func(what string, op record.Op) plant {
		return plant{Outputs, what, func(e *record.Event) bool { return e.Op == op && len(e.Commits) > 0 }, func(e *record.Event) { e.Commits = e.Commits[1:] }}
	}
	resolved := is(record.OpResolve, record.OK)
	return []plant{
		{Caps, "wallets pass their caps", closing, rewrite(record.SetCap, halve)},
		{Caps, "wallets pass their limits on debits", closing, rewrite(record.SetDebitLimit, halve)},
		{Exceeds, "tips are taken unasked", closing, rewrite(record.Capture, func(_ *record.Commit, op *record.Operation) { op.AllowTip = false })},
		declined("a credit that fits is declined for a cap", "CAP"),
		declined("a debit that fits is declined for a limit", "LIMIT"),
		{Once, "a lookup forgets a key", func(e *record.Event) bool { return e.Op == record.OpLookup && e.Found != nil && e.Found.Keys != nil },
			func(e *record.Event) { bare := *e.Found; bare.Keys = nil; e.Found = &bare }},
		without("a search leaves out its commits", record.Confirmed),
		without("a search leaves out its declines", record.Declined),
		{Names, "a name gets a second wallet", resolved, func(e *record.Event) { e.Named = slices.Clone(e.Named); e.Named[0].Wallet++ }},
		{Names, "a name is not found", resolved, func(e *record.Event) { e.Named = nil }},
		{Details, "a line's held money is off by one", func(e *record.Event) bool { return len(e.Details) > 0 },
			func(e *record.Event) { e.Details = slices.Clone(e.Details); e.Details[0].HeldChange++ }},
		{Details, "a remainder has captured too much", func(e *record.Event) bool { return e.Remainder != nil && e.Remainder.State == "CAPTURED" },
			func(e *record.Event) { more := *e.Remainder; more.Captured++; e.Remainder = &more }},
		{Receipts, "a payment is proved absent", is(record.OpReceipt, record.Confirmed), func(e *record.Event) { e.Result = record.Nothing }},
		skipping("a webhook skips a commit", record.OpWebhook),
		skipping("an export skips a commit", record.OpExport),
	}
}
