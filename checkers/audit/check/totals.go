package check

import (
	"maps"
	"strconv"

	"meridian/checkers/audit/record"
)

// A cohort is the wallets of one currency that were asked for, and first seen, at the same times.
type cohort struct {
	currency           string
	firstAsked, seenAt int64
}

type sum struct{ wallets, money int64 }

func (s sum) plus(other sum) sum { return sum{s.wallets + other.wallets, s.money + other.money} }

// audits comes after the other requests, which show from when on each wallet must be counted.
func (c *checker) audits(requests []*record.Event) {
	cohorts := map[cohort]sum{}
	for _, w := range c.wallets {
		key := cohort{w.terms.Currency, w.firstAsked, w.seenAt}
		cohorts[key] = cohorts[key].plus(sum{1, w.terms.Opening})
	}
	for _, e := range requests {
		if e.Op != record.OpAudit || e.Result != record.OK || e.Expect != "" {
			continue
		}
		if e.Listing {
			listed := c.listed(e)
			c.totals(e, maps.Clone(listed), listed)
			continue
		}
		least, most := map[string]sum{}, map[string]sum{}
		for key, s := range cohorts {
			if key.seenAt <= e.TS {
				least[key.currency] = least[key.currency].plus(s)
			}
			if key.firstAsked <= e.TS {
				most[key.currency] = most[key.currency].plus(s)
			}
		}
		c.totals(e, least, most)
	}
}

// listed adds up, by currency, the wallets that an audit lists.
func (c *checker) listed(e *record.Event) map[string]sum {
	listed, sums := map[uint64]bool{}, map[string]sum{}
	for _, id := range e.Wallets {
		listed[id] = true
	}
	c.require(Whole, len(listed) == len(e.Wallets) && e.Count == uint64(len(listed)), e, "each wallet is listed once")
	for id, w := range c.wallets {
		if listed[id] {
			sums[w.terms.Currency] = sums[w.terms.Currency].plus(sum{1, w.terms.Opening})
		} else {
			w.missed(e.TS, e)
		}
	}
	return sums
}

// totals is given, for each currency, the wallets that the snapshot must hold and those that it may.
func (c *checker) totals(e *record.Event, least, most map[string]sum) {
	for _, total := range e.Totals {
		low, high := least[total.Currency], most[total.Currency]
		delete(least, total.Currency)
		money, err := strconv.ParseInt(total.Balance, 10, 64)
		c.require(Conserved, err == nil && total.Balance == total.Opening && low.money <= money && money <= high.money, e, total)
		c.require(Whole, low.wallets <= int64(total.Wallets) && int64(total.Wallets) <= high.wallets, e, total)
	}
	c.require(Conserved, len(least) == 0, e, "a currency has no total")
}
