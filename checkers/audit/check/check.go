// Package check judges a record.
//
// The closing journal is taken as a claim about the one order of commits. The claim is checked
// against what clients sent and were told, and every other answer is checked against its replay. So
// no search is needed, and nothing that the cluster says is believed alone.
package check

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"meridian/checkers/audit/record"
)

// A Rule is one checkable sentence of a promise.
type Rule string

const (
	Durable       Rule = "P1 a confirmed transfer is in the journal, at its timestamp"
	ReadsInclude  Rule = "P1 a strong or leased read is at or above all confirmed before it"
	Ordered       Rule = "P2 a transfer is above all confirmed before it"
	NotEarly      Rule = "P2 no timestamp is before its request, in true time"
	NotLate       Rule = "P2 no timestamp is after its reply, in true time"
	Whole         Rule = "P3 balances are the replay's"
	WholeLong     Rule = "P3 statements and journals are the replay's"
	WholeTerms    Rule = "P3 held money, open holds and terms are the replay's"
	InDoubt       Rule = "P3 a settled balance is the replay's, but for what is in doubt"
	RightSnapshot Rule = "P3 the snapshot is the one asked for"
	Honest        Rule = "P4 a node over 10 ms gives no timestamp"
	Once          Rule = "P5 an identity has one outcome"
	Asked         Rule = "P5 what has an outcome was sent, and not only refused"
	Limit         Rule = "P5 no wallet passes its limit, or spends held money"
	Caps          Rule = "P5 no wallet passes its cap, or its limit on debits"
	Freezes       Rule = "P5 nothing passes a freeze or a close"
	Bounds        Rule = "P5 nothing commits above its deadline or expiry"
	Exceeds       Rule = "P5 captures and refunds stay within their original"
	Posts         Rule = "P5 an operation posts what it was asked to"
	Justified     Rule = "P5 a decline is justified"
	Conserved     Rule = "P5 money is conserved"
	Conflicts     Rule = "a conflict is with an outcome for other content"
	Lookups       Rule = "a lookup finds what was already told"
	FinalNo       Rule = "nothing commits at or below a lookup that found nothing"
	FeedOnce      Rule = "the feed has every outcome and opening once"
	FeedOrder     Rule = "the feed is in the order of timestamps"
	Watermarks    Rule = "the feed has nothing at or below an earlier watermark"
	NowTrue       Rule = "Now holds true time"
	NowPast       Rule = "Now's earliest is above all confirmed before it"
	Opening       Rule = "a wallet is opened once, and exists from then on"
	Names         Rule = "a name has one wallet and one class, and a wallet one name"
	Finds         Rule = "a search finds just the operations with its key, in order"
	Details       Rule = "a line's details and a lookup's remainder are the replay's"
	Outputs       Rule = "a webhook and an export have the journal's rows, in order"
	Receipts      Rule = "a receipt proves what callers were told"
	TurnedAway    Rule = "just the wrong requests are invalid or denied"
	Serves        Rule = "a majority serves while a fault lasts"
	Pauses        Rule = "one sick node or link costs only a pause"
	Truthful      Rule = "status tells what is wrong, and when nothing is"
	Minority      Rule = "a node that is cut off decides nothing"
	HalfApplied   Rule = "just what a write-off left half applied is called so"
	Recovers      Rule = "the cluster recovers, and its streams keep their form"
)

var rules = []Rule{Durable, ReadsInclude, Ordered, NotEarly, NotLate, Whole, WholeLong, WholeTerms, InDoubt, RightSnapshot, Honest,
	Once, Asked, Limit, Caps, Freezes, Bounds, Exceeds, Posts, Justified, Conserved, Conflicts, Lookups, FinalNo,
	FeedOnce, FeedOrder, Watermarks, NowTrue, NowPast, Opening, Names, Finds, Details, Outputs, Receipts, TurnedAway, Serves, Pauses, Truthful, Minority, HalfApplied, Recovers}

type tally struct {
	checked, broken int
	examples        []string
}

type Report struct {
	tallies map[Rule]*tally
	answers map[string]int
	faults  []*record.Event
	reached map[string]uint64
}

type checker struct {
	Report
	truth     truth
	wallets   map[uint64]*wallet
	journal   []record.Commit
	stories   map[record.Identity]*story
	unexpired []*original                  // The replay's holds, soonest to expire first.
	keyed     map[string][]record.Position // The journal's commits by key, once a search has been checked.
	confirmed highWater
	uncertain []*record.Event
	serving   []*record.Event
	cutOff    []*record.Event
	pauses    []*record.Event
	writeOffs []*record.Event
}

func Check(events []*record.Event) Report {
	c := &checker{Report: Report{tallies: map[Rule]*tally{}, answers: map[string]int{}, reached: map[string]uint64{}},
		wallets: map[uint64]*wallet{}, stories: map[record.Identity]*story{}}
	for _, rule := range rules {
		c.tallies[rule] = new(tally)
	}
	var requests []*record.Event
	var closing, loss *record.Event
	for _, e := range events {
		switch e.Op {
		case record.OpFault:
			c.faults = append(c.faults, e)
		case record.OpUncertain:
			c.uncertain = append(c.uncertain, e)
		case record.OpServing:
			c.serving = append(c.serving, e)
		case record.OpCutOff:
			c.cutOff = append(c.cutOff, e)
		case record.OpPause:
			c.pauses = append(c.pauses, e)
		case record.OpWriteOff:
			c.writeOffs = append(c.writeOffs, e)
		case record.OpLoss:
			loss = e
		case record.OpStatus:
			c.require(Truthful, e.Result == record.OK, e, nil)
		case record.OpStep:
		case record.OpReached:
			c.reached[e.Detail] += e.Count
		case record.OpBroken:
			c.require(Recovers, false, e, nil)
		default:
			requests = append(requests, e)
			if e.HTTP {
				c.reached["tries over HTTP"]++
			}
			c.answers[strings.TrimSpace(fmt.Sprint(e.Op, " ", e.Result, " ", e.Detail))]++
			if e.Closing && e.Result == record.OK {
				closing = e
			}
		}
	}
	if !c.require(Recovers, closing != nil, nil, "there is no closing journal") {
		return c.Report
	}
	c.truth = newTruth(events)
	c.truth.tally(requests, c.reached)
	c.confirmed = newHighWater(requests)
	c.reached["ms was the longest time without a confirmation"] = uint64(c.confirmed.longestGap() / 1e6)
	if loss != nil {
		c.afterLoss(loss, closing, requests)
		return c.Report
	}
	c.openings(c.names(requests))
	c.replay(closing)
	feeds := c.readFeeds(requests)
	c.transfers(requests)
	for _, e := range requests {
		c.request(e)
	}
	c.searches(requests)
	c.outputs(requests)
	c.receipts(requests, false)
	c.audits(requests)
	c.existence()
	for _, f := range feeds {
		c.feedIsWhole(f)
	}
	c.serves(requests)
	c.waits(requests)
	c.modes(requests)
	return c.Report
}

// require counts one application of a rule. The evidence is whatever helps to see a violation.
func (r Report) require(rule Rule, holds bool, e *record.Event, evidence any) bool {
	t := r.tallies[rule]
	t.checked++
	if holds {
		return true
	}
	if t.broken++; len(t.examples) < 4 {
		t.examples = append(t.examples, brief(e)+"\n      against "+brief(evidence)+r.during(e))
	}
	return false
}

func brief(value any) string {
	text, _ := json.Marshal(value)
	return string(text[:min(len(text), 700)])
}

func (r Report) during(e *record.Event) (text string) {
	for _, fault := range r.faults {
		if e != nil && fault.Start <= e.End {
			text = fmt.Sprintf("\n      %.3f s after the start of %s", float64(e.End-fault.Start)/1e9, fault.Detail)
		}
	}
	return text
}

func (r Report) Broke(rule Rule) bool { return r.tallies[rule].broken > 0 }

func (r Report) Violations() (count int) {
	for _, t := range r.tallies {
		count += t.broken
	}
	return count
}

func (r Report) Print(out io.Writer) {
	tries := 0
	for _, answer := range slices.Sorted(maps.Keys(r.answers)) {
		fmt.Fprintf(out, "%10d  %s\n", r.answers[answer], answer)
		tries += r.answers[answer]
	}
	fmt.Fprintf(out, "\n%10s\n", "REACHED")
	for _, what := range slices.Sorted(maps.Keys(r.reached)) {
		fmt.Fprintf(out, "%10d  %s\n", r.reached[what], what)
	}
	fmt.Fprintf(out, "\n%10s %8s\n", "CHECKED", "BROKEN")
	for _, rule := range rules {
		t := r.tallies[rule]
		fmt.Fprintf(out, "%10d %8d  %s\n", t.checked, t.broken, rule)
		for _, example := range t.examples {
			fmt.Fprintf(out, "    %s\n", example)
		}
	}
	fmt.Fprintf(out, "\n%d violations in %d tries, through %d episodes\n", r.Violations(), tries, len(r.faults))
}
