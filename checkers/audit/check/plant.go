package check

import (
	"fmt"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian/checkers/audit/record"
)

// A plant is one small falsehood. It is written into the first event from the middle of the record
// that it fits, and must break its rule. It may not change what the event points to.
type plant struct {
	rule  Rule
	what  string
	fits  func(*record.Event) bool
	spoil func(*record.Event)
}

func is(op record.Op, result record.Result) func(*record.Event) bool {
	return func(e *record.Event) bool { return e.Op == op && e.Result == result && e.Expect == "" }
}

func bump(values []int64) []int64 { return append([]int64{values[0] + 1}, values[1:]...) }

func plants(events []*record.Event) []plant {
	const second = 1_000_000_000
	tries := map[record.Identity]int{}
	var uncertain, cutOff record.Event
	told, truth := map[record.Identity]int64{}, newTruth(events)
	for _, e := range events {
		if e.Op == record.OpTransfer && e.Result.IsOutcome() {
			told[e.Transfer.Identity] = e.End
		}
		if e.Op == record.OpTransfer {
			tries[e.Transfer.Identity]++
		} else if e.Op == record.OpUncertain {
			uncertain = *e
		} else if e.Op == record.OpCutOff {
			cutOff = *e
		}
	}
	confirmed, now, read := is(record.OpTransfer, record.Confirmed), is(record.OpNow, record.OK), is(record.OpRead, record.OK)
	triedOnce := func(e *record.Event) bool { return confirmed(e) && tries[e.Transfer.Identity] == 1 }
	lone := func(e *record.Event) bool { return triedOnce(e) && e.Transfer.Operation == nil }
	strong := func(e *record.Event) bool { return read(e) && e.At == record.Strong && len(e.Wallets) > 0 }
	closing := func(e *record.Event) bool { return e.Closing && e.Result == record.OK }
	late := func(e *record.Event) { e.Start, e.End = e.Start+10*second, e.End+10*second }
	// A plant of 1 ns needs a moment at which true time is known exactly.
	exact := func(fits func(*record.Event) bool) func(*record.Event) bool {
		return func(e *record.Event) bool {
			low, high := truth.offsets(e.Start)
			lowAfter, highAfter := truth.offsets(e.End)
			return fits(e) && low == high && lowAfter == highAfter
		}
	}
	inStep := func(e *record.Event) bool {
		return lone(e) && slices.ContainsFunc(truth.steps, func(step *record.Event) bool { return step.Start < e.Start && e.End+second < step.End })
	}
	prompt := func(e *record.Event) bool {
		return is(record.OpLookup, record.Confirmed)(e) && told[e.Transfer.Identity] < e.Start && e.Start < told[e.Transfer.Identity]+promptly
	}
	return slices.Concat(operationPlants(closing, triedOnce), feedPlants(), featurePlants(closing, triedOnce), []plant{
		{NotEarly, "in a step, a stamp is 10 ms early", inStep, func(e *record.Event) { e.Start = e.TS + second/100 }},
		{NotLate, "in a step, a reply is 10 ms early", inStep, func(e *record.Event) { e.End = e.TS - second/100 }},
		{Ordered, "in a step, a stamp is below an earlier one", inStep, func(e *record.Event) { e.Start, e.End = e.Start+second, e.End+second }},
		{Lookups, "a lookup lags just behind the telling", prompt, func(e *record.Event) { e.Result = record.Pending }},
		{Durable, "the journal loses a commit", closing, func(e *record.Event) { e.Commits = e.Commits[1:] }},
		{ReadsInclude, "a strong read is served from the past", strong, late},
		{ReadsInclude, "a leased read is served from the past", func(e *record.Event) bool { return read(e) && e.At == record.Leased }, late},
		{InDoubt, "a settled balance is 1 too high for its doubt", is(record.OpSettled, record.OK), func(e *record.Event) {
			e.Balances = bump(e.Balances)
			e.Balances[0] += e.Doubts[0].Debits + e.Doubts[0].Credits
		}},
		{Ordered, "a transfer is stamped below an earlier one", lone, late},
		{NotEarly, "a stamp is 1 ns before its request", exact(lone), func(e *record.Event) { e.Start = e.TS + 1 }},
		{NotLate, "a reply skips the last 1 ns of commit-wait", exact(lone), func(e *record.Event) { e.End = e.TS }},
		{Whole, "a balance is off by one", strong, func(e *record.Event) { e.Balances = bump(e.Balances) }},
		{WholeLong, "a statement skips a line", func(e *record.Event) bool { return len(e.Lines) > 1 },
			func(e *record.Event) { e.Lines, e.Count = e.Lines[1:], e.Count-1 }},
		{WholeLong, "a journal cut short says that it ended", func(e *record.Event) bool { return is(record.OpJournal, record.OK)(e) && len(e.Commits) > 1 },
			func(e *record.Event) { e.Commits, e.Count = e.Commits[:1], 1 }},
		{RightSnapshot, "a stale read is 1 ns too old", exact(func(e *record.Event) bool { return read(e) && e.At == record.Stale }),
			func(e *record.Event) { e.Nanos = e.Start - e.TS - 1 }},
		{Honest, "an uncertain node tells the time", now,
			func(e *record.Event) { e.Node, e.Start, e.End = uncertain.Node, uncertain.Start, uncertain.End }},
		{Once, "a commit is applied twice", closing, func(e *record.Event) {
			e.Commits = append(slices.Clone(e.Commits), record.Commit{TS: e.TS, Transfer: e.Commits[0].Transfer})
		}},
		{Once, "a decline is replayed at another time", is(record.OpTransfer, record.Declined), func(e *record.Event) { e.TS++ }},
		{Asked, "a refused transfer takes effect", lone, func(e *record.Event) { e.Result = record.Refused }},
		{Limit, "an issuer passes its limit", func(e *record.Event) bool { return e.Terms.Limit > 0 && e.Result == record.OK },
			func(e *record.Event) { e.Terms.Limit /= 2 }},
		{Justified, "a transfer with funds is declined", lone, func(e *record.Event) {
			other := *e.Transfer
			other.Low--
			e.Transfer, e.Result, e.Detail = &other, record.Declined, "FUNDS"
			e.Wallet = other.Legs[slices.IndexFunc(other.Legs, func(leg record.Leg) bool { return leg.Change < 0 })].Wallet
		}},
		{Conserved, "an audit finds other money", func(e *record.Event) bool { return len(e.Totals) > 0 }, func(e *record.Event) {
			e.Totals = slices.Clone(e.Totals)
			e.Totals[0].Balance, e.Totals[0].Opening = "1", "1"
		}},
		{Conflicts, "a transfer conflicts with itself", lone, func(e *record.Event) { e.Result = record.Conflict }},
		{Lookups, "a lookup forgets an outcome", is(record.OpLookup, record.Confirmed), func(e *record.Event) { late(e); e.Result = record.Nothing }},
		{NowTrue, "an interval misses by 1 ns", exact(now), func(e *record.Event) { e.Earliest, e.Latest = e.End+1, e.End+2 }},
		{NowPast, "an earliest is below a confirmation", now, func(e *record.Event) { e.Earliest -= 10 * second }},
		{Opening, "an open wallet is not found", strong,
			func(e *record.Event) { e.Result, e.Detail, e.Wallet = record.Invalid, "UNKNOWN_WALLET", e.Wallets[0] }},
		{TurnedAway, "a request without the role is served", func(e *record.Event) bool { return e.Result == record.Denied },
			func(e *record.Event) { e.Result, e.Detail = record.OK, "" }},
		{Serves, "a node that was cut off counts as serving", func(e *record.Event) bool { return e.Op == record.OpCutOff },
			func(e *record.Event) { e.Op, e.Nanos = record.OpServing, e.End }},
		{Serves, "answers come only after the healing", func(e *record.Event) bool { return e.Op == record.OpServing },
			func(e *record.Event) { e.End = e.Nanos - second/2 }},
		{Minority, "a node confirms while cut off", func(e *record.Event) bool { return lone(e) && cutOff.Start < e.Start && e.End < cutOff.End },
			func(e *record.Event) { e.Node = cutOff.Node }},
		{Recovers, "the closing journal never ends", closing, func(e *record.Event) { e.Result = record.CutShort }},
	})
}

// Plant shows that every rule can fail, and says whether each falsehood was caught. The record must
// have the episodes too-uncertain, long-partition, reference-killed and sources-step, -outputs and -seals.
// It must not already break the rules.
func Plant(events []*record.Event, out io.Writer) bool {
	clean := Check(events)
	events = slices.Concat(events[len(events)/2:], events[:len(events)/2])
	all := plants(events)
	verdicts := slices.Repeat([]string{"MISSED"}, len(all))
	var checks errgroup.Group
	checks.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	for n, p := range all {
		checks.Go(func() error {
			if i := slices.IndexFunc(events, p.fits); i >= 0 && !clean.Broke(p.rule) {
				events, spoilt := slices.Clone(events), *events[i]
				p.spoil(&spoilt)
				if events[i] = &spoilt; spoilt.Op != record.OpFeed && p.rule != Finds {
					// The feed is a third of the work.
					events = slices.DeleteFunc(events, func(e *record.Event) bool { return e.Op == record.OpFeed })
				}
				if p.rule != Outputs {
					events = slices.DeleteFunc(events, func(e *record.Event) bool { return e.Op == record.OpWebhook || e.Op == record.OpExport })
				}
				if Check(events).Broke(p.rule) {
					verdicts[n] = "caught"
				}
			}
			return nil
		})
	}
	_ = checks.Wait()
	for n, p := range all {
		fmt.Fprintf(out, "%s  %-44s %s\n", verdicts[n], p.what, p.rule)
	}
	return !slices.Contains(verdicts, "MISSED")
}
