package check

// The rules of docs/names.md.

import (
	"cmp"
	"math"
	"slices"

	"meridian/checkers/audit/record"
)

// A name is what all answers must agree on.
type name struct {
	record.Named
	terms       record.Terms
	told, since int64 // When an opening first gave it, and the lowest timestamp that one gave.
	firstAsked  int64
}

// namesIn lists the names that an answer gives.
func namesIn(e *record.Event) []record.Named {
	all := e.Named
	for _, item := range e.Items {
		if item.Opened != nil {
			all = slices.Concat(all, item.Opened.Named)
		}
	}
	if e.Op == record.OpOpen && e.Result == record.OK && len(e.Names) == len(e.Wallets) {
		for i, text := range e.Names {
			all = append(all, record.Named{Wallet: e.Wallets[i], Name: text, Class: e.Class})
		}
	}
	return all
}

// names checks the answers about names. It returns the openings, with the wallets of those that did not learn theirs.
func (c *checker) names(requests []*record.Event) (openings []*record.Event) {
	byName, byWallet := map[string]*name{}, map[uint64]*name{}
	for _, e := range requests {
		for _, it := range namesIn(e) {
			n := cmp.Or(byName[it.Name], byWallet[it.Wallet], &name{Named: it, told: math.MaxInt64, since: math.MaxInt64, firstAsked: math.MaxInt64})
			c.require(Names, n.Named == it, e, n.Named)
			if byName[it.Name], byWallet[it.Wallet] = n, n; e.Op == record.OpOpen {
				n.terms, n.told, n.since = e.Terms, min(n.told, e.End), min(n.since, e.TS)
			}
		}
	}
	for _, e := range requests {
		if e.Op != record.OpOpen {
			continue
		}
		open := *e
		for _, text := range e.Names {
			n := byName[text]
			if e.Detail == "OTHER_TERMS" {
				c.require(Names, n != nil && (n.terms != e.Terms || n.Class != e.Class), e, "it has these very terms")
			}
			if n != nil {
				if n.firstAsked = min(n.firstAsked, c.truth.earliest(e.Start)); e.Result != record.OK {
					open.Wallets = append(open.Wallets, n.Wallet)
				}
			}
		}
		openings = append(openings, &open)
	}
	for _, e := range requests {
		if e.Result != record.OK || e.Op != record.OpResolve && e.Op != record.OpNames {
			continue
		}
		given := map[record.Named]int{}
		for _, it := range e.Named {
			given[it]++
		}
		for _, n := range byName {
			if e.Op == record.OpNames {
				c.require(Names, given[n.Named] <= 1 && (given[n.Named] == 1 && n.firstAsked <= e.TS || given[n.Named] == 0 && e.TS < n.since), e, n.Named)
			} else if slices.Contains(e.Names, n.Name) || slices.Contains(e.Wallets, n.Wallet) {
				c.require(Names, given[n.Named] > 0 || e.Start <= n.told, e, n.Named)
			}
		}
	}
	return openings
}

// namesAfterLoss lets off only what was said during the loss, and the lists, which may be of snapshots in it.
func (c *checker) namesAfterLoss(loss *record.Event, requests []*record.Event) {
	c.names(slices.DeleteFunc(slices.Clone(requests), func(e *record.Event) bool {
		return e.Op != record.OpOpen && e.Op != record.OpResolve || e.Detail == "OTHER_TERMS" || loss.Start <= e.End && e.Start <= loss.End
	}))
}

// searches comes after the feed, which gives each decline's place.
func (c *checker) searches(requests []*record.Event) {
	declines := map[string][]*story{}
	for _, s := range c.stories {
		if s.outcome != nil && s.outcome.Result == record.Declined {
			for _, key := range content(s.outcome).Keys {
				declines[key] = append(declines[key], s)
			}
		}
	}
	for _, e := range requests {
		if e.Op != record.OpFind || e.Result != record.OK {
			continue
		}
		c.foundCommits(e)
		found, last := map[*story]bool{}, int64(0)
		for _, item := range e.Items {
			got, s := item.Decided, c.story(item.Decided.Found.Identity)
			want, place := cmp.Or(s.outcome, &record.Event{Transfer: new(record.Transfer)}), s.place()
			same := got.Result == want.Result && got.TS == want.TS && got.Detail == want.Detail && got.Found.Same(content(want))
			c.require(Finds, same && !found[s] && slices.Contains(got.Found.Keys, e.Key) && max(got.TS, place) <= e.TS && (place == 0 || last <= place), e, got)
			found[s], last = true, max(last, place)
		}
		for _, s := range declines[e.Key] {
			wasTold := slices.ContainsFunc(s.tries, func(try *record.Event) bool { return try.Result == record.Declined && try.End < e.Start })
			if e.At == record.Strong && wasTold || s.place() != 0 && s.place() <= e.TS {
				c.require(Finds, found[s], e, s.outcome)
			}
		}
	}
}

// place is that of the outcome in the feed, or zero if no consumer has had it.
func (s *story) place() int64 {
	if len(s.fed) == 0 {
		return 0
	}
	return s.fed[0].Nanos
}

func (c *checker) foundCommits(e *record.Event) {
	if c.keyed == nil {
		c.keyed = map[string][]record.Position{}
		for _, commit := range c.journal {
			for _, key := range commit.Keys {
				c.keyed[key] = append(c.keyed[key], commit.Position())
			}
		}
	}
	var got []record.Position
	for _, item := range e.Items {
		if it := item.Decided; it.Result == record.Confirmed {
			got = append(got, record.Position{TS: it.TS, Identity: it.Found.Identity})
		}
	}
	want := c.keyed[e.Key]
	upTo, _ := slices.BinarySearchFunc(want, record.EndOf(e.TS), record.Position.Compare)
	c.require(Finds, slices.Equal(got, want[:upTo]), e, want[:upTo])
}
